# Maps packed by bytes

## The problem

A map read a fixed number of splits, chosen so that the largest would make at most 1 GiB. At 60 TB a split has 667 MB, so one large file made that number 1. By arithmetic, a night of
134 MB files then had 448,000 maps in each of six stripes, where a job may have 1,048,576 tasks. And a correction that changed the number of splits shifted all later maps, which could then not be reused.

## Options

None but the chosen one was built.

| Option | Why not |
|---|---|
| The specification lists where each map starts | 90,000 starts take a large share of its 256 KiB, and of every receipt |
| A map takes splits until it has a size | One changed file can shift all later maps |
| A map ends where a split's hash is low, as in content-defined chunking | Sizes are exponential, so the largest of 90,000 is about eleven times the mean |
| **Sections by the lowest hash, of at most eight maps, each filled by size** | Chosen: `MapPacking` |

## Figures

From the client's real planner, for 60 TB in six stripes. No job of that size was run.

| File, MB | 58 | 134 | 340 | 620 | 666 | 700 | 1,000 | 1,500,000 |
|---|---|---|---|---|---|---|---|---|
| Splits | 1,034,482 | 447,761 | 176,470 | 96,774 | 90,090 | 171,428 | 120,000 | 90,000 |
| Maps | 105,118 | 99,306 | 94,167 | 53,747 | 90,090 | 96,662 | 70,836 | 90,000 |

Of 310 maps over 2,000 uneven files, one file that was left out or had grown changed 3.2 maps on average, and 9 at most, in 200 trials.

## What it costs, and what remains

- `map_bytes` changes the specification's digest. At first every job with joined splits had it, and an independent verifier, written for the released receipts, rejected a settlement of 100 MB.
  So a job keeps `splits_per_map` while no map can pass 600 MiB. A correction of such a job still shifts all later maps.
- A file that changes its length can shift the rest of its section. Before, that shifted no map unless its number of splits changed.
- A map may pass its size by almost a split, so files of 620 MB make maps of 1.24 GB.
- A dataset has under 1,048,576 files, so those of 60 TB must average 58 MB.
- Only regroupable jobs are packed. A script or a Hadoop mapper [could find what an earlier split has left](bugs/votes-outweighed-small-maps.md#what-remains). Such a job has one stripe, and so room for a million maps.
- Prepared maps stay one for each split, since they run as the files arrive. A night that would have too many of them is packed, and mapped again.
