# A bank that delivers 100,000 files

Date: 2027-01-10
Status: Stands. The goal of 1.5 times the plain night is missed.
Problem: With the same bytes in 100,000 files, a night from its files took 10 times as long, and a prepared one 20 times. Its sample then had too few bytes to cut the stripes, so nothing was prepared at all.
Options: Fewer calls for each file; one sync for all; join the prepared maps; weigh the sample.
Result: All but the one sync. What is left is a cost for each file, spread over a dozen steps.

## Figures

`testing/bench/bad-nights banks --size 1G --cores 1 --workers 0`: four sites of **one core** each, 1.25 GiB, of which one bank has a fifth. Single runs on a host with a load of 30 to 100, with JVMs that compile this code for the first time.
Every answer was right.

| Seconds | Plain | Small files, before | After |
|---|---|---|---|
| `adopt`, and the job | 2.4 + 5.0 | 49.8 + 25.9 | 35.0 + 28.5, under a profiler |
| `prepare`, `adopt`, and the job | 5.6 + 0.8 + 2.5 | 151 + 5.4 + 21.7 | 40.8 + 5.0 + 5.4 |

On 32 quiet cores, with 20 GiB, once each:

| Seconds | Plain | Small files | Ratio |
|---|---|---|---|
| The release: `adopt`, and the job | 3.9 + 17.3 | 46.1 + 22.9 | 3.26 |
| `237f19e4`: the same | 3.9 + 14.1 | 17.1 + 19.7 | 2.05 |
| `237f19e4`: `prepare`, `adopt`, and the job | 18.5 + 3.0 + 2.5 | 32.7 + 2.8 + 6.5 | 1.76 |

The release's prepared nights did not end within the turn's 330 s. The plain night takes about twice what its size would suggest, in both builds, which flatters the ratios and was not traced.

## What changed

- **The sample.** It took the 256 files with the least hashes of their paths, so all were that bank's. With larger ones it would have cut the stripes by that bank's keys alone. A file's chance now grows with its size.
- **Prepared maps were one for each file**, each with a sync, an output, and a vote in six stripes. From 2,048 small files on, engines and client now pack them by the rule that jobs have, to 4 MiB.
  That size is under an eighth of a split, so whole splits stay maps, and what was prepared before the small files came is still used. Joined files are hashed first, eight at a time on each core, and then read again from the cache.
  Hashing them in the maps would save that read, but would put each file's sync in a row. A map reports a tally for each faulty file, so `prepare` still names them.
- **Opening a file** resolved its path five times. A path without links is now only walked, name by name, which is what made it safe anyway.
- **The wait for a write in progress** was a direct read of the first block: 107 µs alone, and 41 of CPU time. A direct read past the end takes the same lock, in 5 µs.
- A listing stamps and sorts its files on all cores.

## What stands in the way

On one core a file still costs about 0.35 ms to adopt and 0.2 ms in a job, and no step has a quarter of that. Of a site's core during `prepare`: opening 23%, the maps 18, hashing with its sync 16, the compiler 13, Spark's tasks 6, the driver 4.
The sync itself is 2%. So `syncfs`, which an earlier profile had pointed to, would gain nothing: syncs that wait side by side take 26 µs each.

The steps on the machines shrink with their number. Those on the head do not: a night lists its folder five or six times, in the coordinator and the engine, and each listing with its sorting and lookups took about 1.5 s on that core.
By arithmetic that is under 10 s of the 186 that the night takes at full size, and no run has shown it. On HDFS the files' opens and indexes go to one NameNode, which was not measured either.
A night of 9 s cannot hide it. One listing, shared by the coordinator and the engine, would be the next step.

A file that stops a joined map, as a tar does, hides any other such file of that map from `prepare` until it is mended.
