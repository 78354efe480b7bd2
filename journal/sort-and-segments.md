# Sorting, merging and the layout of segments

## The problem

Every byte of intermediate data is sorted by key *and* value, checksummed, hashed and merged, at two sites at least. The prototype did
the main job for 2.0 to 2.4 core-seconds per GB, but it had one round, no checksums and no spills; sorting whole records the plain way cost
it 6.4. We aimed for under 3.5, with memory bounded whatever the data.

All figures below are core-seconds per GB of input, for the kernel alone: a 2 GB ordinary night in the page cache, 55 maps, 64 partitions, four
threads, segments kept in the heap, no check of the input, JDK 17. The machine was shared and often overloaded, and the same code measured from 2.7 to 3.8 in all. So
variants ran side by side, and only large differences within one phase mean anything. A cold JVM costs about 7.

| Phase | Cost, at a calmer moment |
|---|---|
| read, parse, emit | 1.29 |
| sort, combine, checksum, hash | 0.76 |
| round one: check, merge, match, and its own output | 0.87 |
| round two | 0.07 |
| all | 2.98 |

## The sort

Records stay where they were written. What moves is one long for each: four bytes of the key and an address. Ties get the next four
bytes, and go on into the value. One warm run from each of two passes:

| Sort | Records prefetched, 32 at a time | Sort, combine, checksum, hash |
|---|---|---|
| a comparator on whole records (boxed entries) | yes | 3.85, 3.67 |
| `Arrays.sort` on the longs | yes | 1.21, 1.19 |
| radix sort on the longs | no | 1.12, 1.26 |
| **radix sort on the longs** | **yes** | **0.83, 0.87** |

Fetching the sorted records from all over memory was then the largest part of the sort; [kernel-speed.md](kernel-speed.md) tells how that was removed. An address has 28 bits, so a buffer spills at
256 MiB whatever memory it has; a 667 MB split of the main job makes 183 MB.

**A wrong guess.** The profiler put more samples in the JDK's `mismatch` than anywhere else, so we wrote a comparison that goes a word at a time
(commit `eed570b`). Alternating runs gave 2.79 to 3.14 with it and 2.69 to 2.93 without. The samples simply moved to our own loads:
they had been cache misses. It was taken out again.

## The merge

The first merge was a tree of losers that kept the first eight bytes of each key in the tree (last in commit `9386001`). Against comparing
records at every level, that cut round one from 1.57 and 1.34 to 0.94 and 1.02. But where keys are equal across segments, as in round two, or
start alike, every level is a tie. Offset-value codes remember how far two records are known to be equal, so no byte is compared twice.

| Phase | Key prefixes | **Offset-value codes** |
|---|---|---|
| round one, 64 partitions | 0.97 | 0.87 |
| round one, 4,000 partitions | 1.18 | 1.24 |
| round two, 64 segments | 0.117 | 0.073 |
| round two, 4,000 segments | 1.52 | 0.52 |
| the sort job's reduce | 1.78 | 1.84 |

They cost a class and a second buffer for each open spill, and win where the time is serial. They also trust their input to be sorted,
which a flip before the checksum can make untrue; a property test shows that the merge then still yields every record, and no exception.

## Segments

A record is two varint lengths, the key and the value. The prototype stored each key once with its values, which suited keying by set; keyed by
payment, a map has almost no key twice, so we kept the simpler form. A segment is a series of pieces of about 64 KiB, each with whole records
and a 17-byte trailer. (The last one also had the segment's digest at first, as in the figures here.) Spills use the same pieces.

- A piece is sorted and checked on its own, so a reducer takes segments in whatever order they arrive, once, and needs no handle for any. It merges what it holds
  into a spill when memory is full, and merges at most 64 spills at a time. A test merges 90,000 segments in a 32 MB heap with 192 file handles.
- An empty segment has no piece and no digest. Trailers add 0.2% at 64 partitions and 2% at 4,000, where a segment is 2.5 KB.

| Setting (median of five warm runs, overloaded machine) | All tasks | Bytes stored |
|---|---|---|
| 256 MB a task, no spill | 3.44 | 549 MB |
| 8 MB a task, so that maps and reduces spill to the page cache | 4.62 | 549 MB |
| LZ4 | 4.32 | 396 MB |

LZ4 saves 28% of the bytes for a quarter more CPU. That may pay on a slow disk, as was [measured later](layout-and-slow-disks.md); digests do not change.

## Found in review

`sort` and `wordcount` failed on a line of 20 MB, with advice to raise a limit that their users cannot reach. They now take any
line up to 1 GiB that the heap can hold. The default of 16 MiB stays for jobs whose authors can choose.
