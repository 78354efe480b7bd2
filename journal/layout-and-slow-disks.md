# Segment layout, compression and bundles, on a fast disk and a slow one

Status: The shuffle files and the size of bundles are superseded by [spark-stages](spark-stages.md). Compression remains, and is now [chosen by each machine](reading-ahead.md). The code is in the history, at `d44eaab`.

## The problem

Every benchmark here keeps its shuffle in the page cache, where bytes and blocks are nearly free. The target's machines have 62 MB/s
of disk for each core and far more data than memory, and in the simulated night disks are four fifths of the time. A choice that is right for one may be wrong for the other.

## What was built

The losers are in commit `57f8212`, and were removed in `ea7f375`.

| Name | What it is |
|---|---|
| Rows | What there was: records end to end, no compression. Small maps run in bundles that write one file, with one block for each partition |
| LZ4 | The same, each piece compressed. The shuffle is 72% of its size |
| Columns | Each piece's bytes transposed, so that like fields lie together, and then compressed: 68% |
| One map a bundle | Rows, but each map is a task of the engine's and has a file of its own, so a reduce reads a block for each map |

**The slow disk is a model, not a device.** Throttling a device would have shown nothing, since at this size the shuffle is never read from
one; we did not try it. Instead all tasks of a machine queue for one clock, which advances by 1 s for every 250 MB of shuffle written or read (the target's
62 MB/s for each of four cores) and by 0.2 ms for every block read. A task waits once that clock is 20 ms ahead. Input is not slowed, and nothing spilled.

## Measurements

2 GiB in splits of 4 MiB and 32 partitions, so that segments are about 36 KB, near the target's. Four sites with the embedded engine on 4 cores, so no block
crosses a network. Seconds from submit to certified result, the median of three, with the worst run; every answer was checked
([fast](../testing/bench/results/layout-fast-disk.txt), [slow](../testing/bench/results/layout-slow-disk.txt)).

| Disk | Night | Rows | LZ4 | Columns | One map a bundle |
|---|---|---|---|---|---|
| Page cache | ordinary | **3.34** (3.73) | 3.72 (3.88) | 4.06 (4.53) | 4.68 (4.83) |
| | quarter-end | **3.22** (3.54) | 3.56 (3.67) | 4.16 (4.25) | 4.67 (4.91) |
| | storm | **3.31** (3.39) | 3.65 (3.91) | 3.71 (4.44) | 4.83 (5.12) |
| Slow | ordinary | 6.33 (6.35), two runs | **5.16** (5.20) | 5.15 (5.49) | 9.21 (9.40) |
| | quarter-end | 6.34 (6.50) | **5.33** (5.37) | 5.37 (5.41) | 9.52 (9.53) |
| | storm | 5.56 (5.65) | **4.68** (5.14) | 4.84 (5.07) | 9.13 (9.26) |

On the fast disk all sites together spent 8.7 to 9.1 core-seconds a GB with rows, 9.9 to 10.7 with LZ4, 10.6 to 12.7 with columns and 13.9 to 14.6 with one map a bundle.

## The choice

- **Bundles stay.** One map a bundle is 40 to 65% slower on either disk. At that commit each bundle was also a task of Spark's scheduler, which is part of the cost on the fast one.
- **Rows stay.** Columns were meant to gather the constant bytes of dates and amounts. They do, but they cut up the repeats of whole netting sets, which is what LZ4 had found
  in rows, and 16 bytes of every record are random in any layout. Four points of size did not pay for the transposing.
- **Compression has no winner**: it costs a tenth on the fast disk and gains a sixth on the slow one. So it became a site's setting, `engine.compression`, off
  by default. Digests are of uncompressed records, so sites need not agree. The engine does not choose by itself, since it cannot see how fast its disks are
  or what else shares the page cache. A site like the target's should turn it on; the simulated night does not assume so.

A segment's last piece used to carry the segment's digest, for a report of what each reduce had consumed. The engine knows that from editions
([replacing-an-output.md](replacing-an-output.md)) and never read the report, so both went. A segment's overhead fell from 49 bytes to 17, and a reduce no longer keeps 100 bytes for each segment.
