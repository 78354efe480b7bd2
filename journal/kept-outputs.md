# Map outputs that outlive their job

Date: 2027-01-05
Status: Stands.
Problem: Files arrive through the evening, but every map waits for the close, and reads a file that was read once already to hash it. A correction costs the whole night again.
Options: Write kept outputs to the store; leave them in Spark's shuffle files. Hash first and then map from the page cache; hash inside the map.
Result: They stay in the shuffle, and the map hashes. In one engine, `adopt` and the job then take 0.31 of an unprepared job's time, and the night takes 0.96 of the CPU.

## What was built, and what was only weighed

Only the chosen options were built. The store would keep outputs through a restart, but every byte would be written once more, three times on HDFS, and
reduces would need a second way to read. It would also make a new release something to detect. Hashing first reads a file twice wherever it does not fit
the page cache, which is the case that matters.

- **A preparation is a job.** It has a manifest in which new files have no digest, and only its maps are asked for. So it gets batching, locality,
  isolation, time limits and retries for nothing. Cutting stripes runs the job's code too, so it is a job of one map.
- **The digest follows from what was mapped,** and is not checked against it afterwards. The chunks of a file's maps are joined, and must agree where two splits
  read the same one. A file that is written meanwhile gets the digest of the mixture that was read, or none. Only a map's first run counts, since a second may read other bytes.
- **The layout's digest is of the whole specification,** less a few named fields. A field that is added later then loses reuse until somebody thinks about it, and gives no wrong answer.
- **A mapper that asks for its task's number is noticed when it asks.** Putting the number into the identity would be right too, but one late file shifts all numbers.
- **Pieces are renumbered as they are read.** Their checksum covers the task's number, and is changed by the difference, so damage stays visible.
- **Each shuffle keeps its own number of slices.** One number for a layout would have to be chosen when the first file arrives. A prepared map cuts for twice the input that is there.
- **Spark's recomputation writes nothing.** If a kept shuffle loses a part, Spark runs the closed job's stage again. That run is told to stay empty, the reduce misses
  it, and the open job computes those maps as it would after any loss.

## Figures

One engine with two executors of two cores, on a busy machine. Settlement on 3 GiB in 49 files, three stripes of six, with one file late.
Medians of nine warm pairs that took turns. There is no coordinator or client in these.

| | Before the close | `adopt` | The job | All CPU |
|---|---|---|---|---|
| Unprepared | | 1.1 s | 3.0 s | 13.2 core-s (10.5 to 14.6) |
| Prepared once | 3.1 s | 0.14 s | 0.78 s | 12.4 core-s (11.0 to 13.8) |

The sums over the nine pairs differ by 4%, which is within the noise. The saving is one read and one keyed check of the input, and SHA-256 is paid either way.
A site that prepares every five minutes pays each command's fixed cost as well, which is 0.1 to 0.3 s with one small new file.

Each preparation adds a shuffle that every reduce must open. With tiny files, a job of nine reduces took:

| Preparations | 30 | 100 | 300 |
|---|---|---|---|
| Reusing all maps | 0.47 s | 0.75 s | 1.07 s |
| Computing all maps | 0.68 s | 0.75 s | 0.65 s |

So shuffles are not merged. That was not tried with thousands of reduces, nor on slow disks, where the small blocks of small preparations cost seeks.

In a lab of four sites with 768 MiB, prepared at three sites for each stripe, a job ran 51 tasks at each site instead of 252. With one site dark, the survivors
took its stripes over without running a map. After maps had been corrupted in one site's preparation, the job mended them, and the next job there computed 6 of
its 201 maps and had no dispute. All results were equal. The lab shared four cores, so its times say nothing.

## What went wrong

- `cleanShuffleDependencies` deletes a shuffle's ancestors too. So closing a job deleted the kept shuffles that it had read, a second later, which was too late
  for any test to see. The results stayed right, and the next job had trouble and computed its maps again. Spark stops at a persisted RDD, which is now used as a fence.
- Read-ahead was built on the rule that no answer depends on it, because every chunk is checked afterwards. A file without a digest broke that rule: bytes that
  were read ahead for one preparation, or a file that its thread still had open, could be hashed by the next under a corrected file's stamp. Both now belong to one job.
- A file counted as settled by its time of modification, which a delivery can set. On a file system with whole seconds, a fresh time of change is now no stamp either.

## What is left

- Where a store has no stamps, every `prepare` hashes and maps every file again.
- A job that cannot be prepared is found out by running one wave of its maps, at every `prepare`.
- Each preparation samples the bounds of its slices from the files that are there. If later files have other keys, reduces spill. That is correct, and was not measured.
