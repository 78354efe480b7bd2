# How do records move before the last map has ended?

Date: 2027-01-10
Status: Stands.
Problem: On four sites of 100 one-core workers, a site's own reduces took 42 s. Each worker sent and received 0.9 GB in 1.8 million cells of 15 records, though its core had been a third idle and its network unused for the 135 s before.
Options: Maps push; the driver cuts waves; readers follow each holder's outputs. Make a cell cheaper by merging in memory, or by touching cells ahead.
Result: Each partition has a home, which copies it from the holders while the maps run. A cell then costs its reduce 0.09 µs where it cost 1.7, and no request. [The manual](../docs/internals/exchange.md#early-copies) describes it.

## The options

Only the chosen one was built, except where a figure is given.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Who moves the bytes | A map pushes when it ends | One slow home would hold up every map, and 100 messages of 8 KB would leave for each | The home pulls, about 256 KiB at a time |
| Who knows what is new | The driver cuts a snapshot every few seconds | Each would send every machine the list of all holders. It would also have to know which copies had failed | Each holder numbers its commits, and a reader has a cursor for each holder |
| What a reduce may use | "All outputs up to number k" | One output that was missed or replaced would void all later ones | The holder lists its share once, and a request has a bit for each output that is not wanted |
| One copy for | A whole round of visits | 30 blocks for a reduce instead of 3,000, but one silent holder would stop it | Each lot of each holder |
| A home's partitions | Every hundredth | A holder would find 20 cells in each output, in 20 requests | One range in each stripe, so stripes still end in turn |
| When to ask | All holders at once, every 4 s | That was built first. It needs 0.5 s of the core in one piece, and the input's read-ahead lasts about 0.3 s | The visits are spread over the period |
| A busy core | Copy only while it has idle time | A takeover's maps fill it, and copying beside the reduces would fetch much twice | No such test |
| Executors of one host | Copy there too | No network is idle, and fresh memory costs 0.7 core-seconds a GB | They copy nothing |

## What a cell costs

`SiteBenchmark`: 20 exchanges in one JVM on the loopback, 400 outputs each, 420 partitions, cells of 450 bytes, JDK 25, four cores of a busy host (a load of 30 to 40 on 32). The figures are CPU time of both ends, in the third round of four runs.

| Nanoseconds a cell | |
|---|---|
| Write | 100 to 190 |
| Pull when the maps are over, as before | 960 to 1,760 |
| Copy early | 810 to 1,100 |
| Read from the copy | 80 to 125 |

So the work is not only moved, but a third less: a request takes seven neighbouring cells from each output, where it took one. Of the holder's samples, 40% are the copy from cold memory and 16% the search of the index.

**Touching cells ahead** (`ecced5ba`, taken out again) looks 32 outputs up step by step, so that their misses overlap. In two alternating pairs an early copy went from 979 and 1,098 ns to 1,074 and 931, which is noise.
A late pull went from 1,761 and 1,607 to 1,372 and 1,104. That is a quarter of a path that few cells now take, for 90 lines that only a benchmark can check.

**Merging outputs in memory** was not built. It is itself one pass over all cells, and a lot is read by 100 readers only once each. A copy is that merge, made where the block is read.

On the workers the tunnel costs about 7 µs a cell, so only fewer bytes would make a takeover's pull much cheaper.

## Memory

A worker has 0.8 GB each of outputs, set-aside records and copies. An output that seven eighths of its readers have is retired, and so is the first to go to the disk; its reduces no longer ask for it.
In a lab of eight workers with 128 MiB for 75 MB of outputs and as much of copies, each spilled 32 to 48 MiB, and the reduces took 95% of their bytes from copies. Most of the rest went to two machines that ran more reduces than their share.

The rule that follows the host's spare memory reserves a sixteenth of the machine and the heap that the JVM may still claim, which probably explains the early spills with a heap of 1 GiB. A smaller heap gives that back.
On 100 workers it left one exchange 1,600 MiB, of which seven eighths are no more than the night needs. It now takes the last spare slabs too, and set-aside records stay up to fifteen sixteenths; that has had no run of its own.

Prepared outputs used to be written as soon as the preparation ended. On a worker that was 20 s at the disk's cap, beside the first reduces. It now waits until the site is idle.
Files of copied outputs are not merged again, since hardly anybody reads them.

## On four sites of 16 workers

One run of the first version, with each worker's load as at the full size, beside other changes. A site's own reduces took 10 s where four sites of 8 had taken 37, and at the six workers that I looked at, 82 to 99% of the bytes came from copies.
During the scan a worker sent 5.3 MiB/s and its disk still read 59.5 of 60. The host's memory cut the budget from 2,400 MiB to about 1,750, so the 750 MB of copied outputs went to the disk, and no set-aside record did.

Two things were wrong, and were mended without a run of their own:

- The takeover spilled 250 MB while the memory was full of copies that had been read. Those now go first.
- One worker ran at 40% of the others' speed. A home then kept its last two reduces whatever its speed, which by arithmetic costs a second at the full size. The thief now compares speeds.

## Counting segments

Nothing counted a partition's segments, so a mistake in an index, a file or a copy that lost a whole cell would have been made by all sites alike, and agreed.

| The count could come from | |
|---|---|
| The driver, for each partition | Its work would be maps times partitions |
| The driver, for a whole round | Only after the reduces have voted |
| The holder's indexes | They are what is to be checked, and a merged file has none for each output |
| **A note by each writer** | Chosen. The lengths of its runs of partitions take about six bytes, and a holder adds them up once for each share |

## A spoilt map

In a lab with three executors at one site, two maps were spoilt while they were prepared, and copied so. With a bit flipped after the checksum, the reduces found it, and the two maps ran again. With one flipped before it, they lost their votes and ran again.
Both jobs, and a repeat of each, were right, and went on reading the other maps from the same copies.

## What is left

- A machine that dies still has its maps made again, though the homes have all of their cells.
- Copies that have been read give way to a takeover, and are not made again. A repeat of that job pulls them.
- After a restart of the engine nothing is copied, since feeds are not in the list of kept outputs.
- A core waits for two round trips to the driver between two reduces.
- Where reads and writes share a disk and memory is short, copies [may cost more than they save](a-thousand-machines.md#the-simulated-nights).
