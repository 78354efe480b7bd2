# Packed records

Date: 2027-01-10
Status: Built. Pairs are sorted as plain words, not packed. [Small segments](small-segments.md) changed the format, and so the sizes below. [Each size has since got its own loops](every-core-second.md).
Problem: A payment's record had 42 bytes, so a machine's share of the 60 TB night took 67 GB, and could not stay in memory.
Options: One dictionary for a site; one for each piece, of sets or of their fields; sorting packed or as plain words.
Result: A job declares a `PairForm`, and each piece brings its own dictionaries. A record takes 24.4 bytes, or 27.7 in the target's sliced segments: by arithmetic 42 GB a machine. The kernel's CPU time is as before, which misses the aim.

## Which dictionary

Machines share no dictionary, and a kept piece outlives its process. A piece of a segment has about 1,000 records at the target, and far fewer if it is sliced.
The losing options were not built, and their sizes are arithmetic.

| Option | Bytes a record | Why not |
|---|---|---|
| A site's dictionary of sets, as a prototype had | 24 | All machines would have to agree on it and keep it, and a bank could fill it |
| A piece's dictionary of sets | About 31 | Some 450 of 1,000 records bring a new set, of 16 bytes |
| **A piece's dictionary for each field** | 24.5 | Chosen. A night has 46,800 sets, but 40 banks, and 60 pairs of date and currency |

A field is a range of bytes, so it needs no shifts, and settlement's keys stay as they were. The high half of the reports is a field too: it has the flags, and is zero otherwise for most amounts.
So a large amount is only one more value, and there is one kind of escape. After 255 values the rest are written out. A column that gains nothing stays plain, and so does such a piece.
A bank can therefore cost its own pieces their packing, and nothing else.

| Records in a piece | Bytes a record, with dictionaries and trailer |
|---|---|
| 1,560, as all that are set aside | 24.4 |
| About 75, as in a sixteenth of the target's segment, from one bank's file | 27.7 |
| 30, of 40 banks that are equally busy | Under 37 |

Settlement's bytes were never packed before they were hashed, so no digest has changed, nor has `intermediateBytes`. The checksum is taken before packing and checked after unpacking.
It so covers the dictionaries and the two classes themselves.

## Sorting

Within a task, pairs are plain words, 40 bytes each. Sorting them packed needs a dictionary for the task, a second look-up to make each piece's own, and escapes inside the comparison. That was not built.
A map keeps a bucket for each partition. A reduce sorts anew, in a bucket for each first byte of the key, so the number of segments no longer matters to it.
This replaced the shortcuts for batches in `SortBuffer` and `SlicedSort`. `ShortPairs` stays, since word count lives on it.

## What it costs

`KernelCosts`, in the tests of `jobs`, runs one site's share on one thread and in memory: the scan, three stripes of six sorted and hashed, and their first reduces.
Figures are that thread's core-seconds a GB. Old and new ran in turn, three times each, on an EPYC (Zen 5) with nothing else but the other rows, and on a seed that was not tuned on.
Each is the middle one of the three. The old one's first run was 20 to 35% slower throughout, so its middle figure is the worse of the other two. Differences under 5% are noise.

| Night; a map's MiB, a stripe's partitions | Before | One pass alone | With packing |
|---|---|---|---|
| Ordinary; 128, 22. A reduce has under 64 segments | 1.30 | 1.22 | 1.27 |
| Ordinary; 12, 2. It has more | 1.24 | 1.17 | 1.27 |
| Ordinary; 128, 667 | 1.62 | | 1.62 |
| Quarter-end; 32, 4 | 1.32 | | 1.27 |
| Storm | 1.23 | | 1.17 |
| Dirty | 2.18 | | 2.09 |
| Ordinary, on JDK 17 | 1.49 | | 1.49 |
| Sort | 4.31 | | 4.21 |
| Word count | 4.51 | | 4.37 |

All digests were the same in all runs. A takeover's maps went from 0.107 to 0.120. What 42% fewer bytes save in the exchange is not in these figures.

- **One pass** finds line ends and shows a stretch to be plain, so that its lines need none of the three tests for compressed data. It gains 0.07.
- **Packing and unpacking** cost about 0.13, by their share of a profile. The look-ups are half of that.
- **Sorting words** therefore wins back about 0.08 where a reduce had merged few segments, and 0.03 where it had many.
- **Checking only the lines near a byte that is not plain** came after the table. On a busy host it took a dirty night's scan from 1.58 to 1.25, and its best run from 1.30 to 1.09.

## The roofline, and what stands in the way

Copying the input in costs 0.06, finding its line ends 0.03, and SHA-256 of half the records 0.09. With the vector parser's best of 0.16, that is 0.34, and the kernel takes 3.7 times as much.
No other part is over 6% of a profile. Two threads share a core, so the time follows the number of instructions, and many of those check an index. These ran on a busy host:

| Tried | Result |
|---|---|
| Look-ups without a branch, and the misses mended afterwards | 8.8% of the profile, from 5.3. I had blamed mispredictions |
| Fetching the next block while one is listed; blocks of 48 pairs; reads of 64 KiB | Nothing |
| The width as a constant, which lets the compiler drop those checks | 6 to 10% less in all. It needs a copy of five classes for each form, each compiled anew, and was left out |

I had expected the prototype's gain of 0.2 from sorting words. It had one look-up for a record where this has four, moved 24 bytes where this moves 40, and had constants for every width.
Its parser, fused for one format, gained 0.1 more, but needs vectors in the job's own code.
