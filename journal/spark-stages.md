# Maps and reduces as Spark's stages

Date: 2027-01-05
Status: Stands. It is the only engine. The last commit with our own is `b15408f`.
Problem: Our own scheduler and shuffle reader use Spark's private classes, so they run on one Spark version and show nothing in Spark's pages.
Options: Keep ours; fixed stages that Spark runs unaided; stages whose tasks ask the driver what is still wanted.
Result: The third. It is level with ours without a fault and with a site dark, up to a fifth slower with other faults, and up to 3.5 times slower with tiny blocks.

## How we knew

[site-engine](site-engine.md) rejected Spark's scheduler from a list of expected difficulties, and said that it had measured nothing.
This is the other side, built so that the two can be compared. Each difficulty on that list has an answer below.

## The design

A *stage* is some tasks of one round. A *batch* is the tasks that one Spark task runs in a row: up to 1,024 maps, or one reduce. A *run* is one
attempt by Spark at a batch. A round's input is a list of shuffles, and the run that is wanted of each task.

| Difficulty | Answer |
|---|---|
| Spark recomputes silently | Every run asks the driver which of its tasks are still wanted, and reports each. A recomputed output is a new attempt |
| A reduce must say what it consumed | Every block carries its run's ID, and has an end that the reader checks. A reduce takes only the wanted runs. If one is incomplete, no reducer code runs |
| A recomputed round would read an outvoted map | A run whose stage's input is no longer current runs nothing. Its tasks go into a new stage |
| A stage is fixed once submitted | It can be *withdrawn*: its remaining batches run nothing, and their tasks go into a new stage. The same step serves a slow batch, a new quarantine and a replaced input |
| "Not on that machine" | The stage names the other executors as preferred, and Spark waits a day for an executor that is named. It does not wait for a host, so input locality stays a preference |
| "This one first" | Tasks that are asked for again have a pool of their own in Spark's fair scheduler |
| A task that kills its JVM is retried in the next | A run that never said that it had ended makes its task a suspect, which runs in a child JVM |
| Which reduces does a replaced map change? | The driver keeps a sum of segment digests for each partition. In a large job partitions share sums, to stay within 16 MiB a round |
| Replacements pile up | A shuffle with no wanted output leaves the list. Beyond six unfinished stages, requests are collected for half a second |

Stages that never ask the driver were not built. They cannot keep the rule that no reduce starts on a replaced output, since Spark starts
a stage's tasks long after it is submitted. The question costs one round trip for each task.

## Staying on public calls

- Spark's fastest shuffle writer needs a serializer that overrides a private method. So records go through its sorter of objects instead, and hold no bytes (see below).
- `ShuffleDependency`'s constructor differs between versions, and `submitMapStage` is private. So a stage is a `ShuffledRDD` with one more, empty partition, and a job reads that.
- `getPreferredLocations` returns another type in Scala 2.12. An interface with that signature makes the compiler emit both methods.
- Three conventions are relied on that no signature shows: `executor_HOST_ID` as a location, a shuffle file's ID being its attempt's, and the names of Spark's scratch folders.
- The filter that hangs up on strangers at Spark's ports reads private fields, so this scheduler does without it.

## The first measurements

The host had 32 cores and a load average of 30 to 90, so these are rough. Settlement on 2 GB (85 maps, 33 reduces), in a lab with two cores
a site and no warm-up, one job after another, every answer checked. CPU is that of one active site's engine and executors.

| Wall s / core-s | First job | Third | Sixth | Eighth |
|---|---|---|---|---|
| Ours, embedded (two labs) | 7.1 / 12.0, 6.7 / 12.6 | 4.2 / 4.9, 4.2 / 5.0 | 4.0 / 4.9, 4.3 / 5.0 | |
| Spark's, embedded (three labs) | 8.3 / 17.5, 7.9 / 14.8, 8.9 / 16.3 | 4.8 / 7.2, 4.8 / 6.5, 5.2 / 6.8 | 4.5 / 6.3, 4.3 / 5.8, 5.0 / 6.0 | 4.6 / 6.1 |
| Ours, two machines | 8.5 / 15.4 | 4.6 / 7.4 | 4.8 / 6.0 | 4.2 / 5.5 |
| Spark's, two machines | 8.3 / 23.6 | 5.1 / 9.5 | 4.7 / 7.6 | 4.5 / 7.4 |

Those labs ran before probes, isolation and the keyed check of input were added. One embedded lab of each afterwards, at a load of 30 to 35, gave
6.4 / 11.8, 4.8 / 5.6 and 4.2 / 5.2 for ours, and 7.6 / 16.9, 4.6 / 7.0 and 4.3 / 6.2 for Spark's.

By thread, over three later embedded jobs: ours took 4.7 core-seconds a job in tasks and 0.1 in the compiler. Spark's took 4.1 in tasks, 0.9 in
Spark's task threads (which now write and read the shuffle), 0.6 in the compiler and 0.5 in the driver and elsewhere. So over a third of the difference is
Spark's code still being compiled. The warm-up jobs do not pass through Spark, and will not help with that.

The engine alone, embedded and cold, one run each, with equal results:

| Wall s / core-s | Ours | Spark's |
|---|---|---|
| One segment of 600 MB through two rounds, in a heap of 512 MB | 7.2 / 10.3 | 10.6 / 15.2 |
| 90,000 maps of 64 records by 4,000 partitions, four cores: the maps | 3.2 / 18 | 9.9 / 54 |
| The same, the whole job | 11.6 / 52 | 53.7 / 148 |

A large output is written twice, since Spark's sorter spills it although it is in order already. With tiny segments, a profile of the first 25 s
found 40% of the samples of Spark's task threads in its estimate of the sorter's size, and 30% in sorting and writing. Packing a batch's tiny pieces
for one partition into one record would shrink the second part only, since the estimates grow with the logarithm of the count; it is not built. Each of the 4,000 reduces is also a Spark task with a shuffle file of its own.

With a corrupt map at one active site and a machine killed during the maps at the other, the same job committed the right answer: in 11 s embedded, and
in 14 s on two machines.

## What went wrong

[spark-under-faults](spark-under-faults.md) has what a later review found, and what became of two cases of `SecurityIT` that failed at first.

These were mended:

- In local mode, one failed fetch made Spark unregister its only block manager, and registering it again failed with an error. There a reduce now
  catches the failure, and all that it lacks is made again. Spark logs an error about that.
- Every map was first reported before Spark had written its file. The last task of a run is now reported with the run's end.
- Spark recomputed a damaged file without a word to the coordinator. A failed fetch from a live executor is now reported as a mended output.
- `PartitionPruningRDD` serialises its filter, though only the driver calls it.

## Making it faster

Each step followed a profile by thread of one site (six cores of a busy Xeon, two machines, 8 or 12 GiB). On 8 GiB a warm job cost our engine 25.8 core-seconds, and Spark's 30.1.
[engines-attempts.txt](../testing/bench/results/engines-attempts.txt) has the sittings in the standard setting.

| Attempt | Why | Result |
|---|---|---|
| **Records that hold no bytes.** A run gives Spark one empty record for each partition. The serializer pulls the bytes from the kernel while Spark writes the file, and hands the reader the stream | Every piece was copied into a new array on both sides, measured by Spark's sorter, and written twice if it spilled | Kept: 27 core-seconds. Spark spills no output, however large |
| Kryo, to reach Spark's sorter of bytes | It is the one public way there | Not built: it spills too, and copies more |
| **Fewer batches** at a stage's end | Every batch adds a block to every partition | Kept: 90,000 maps by 4,000 partitions went from 188 core-seconds to 138 |
| **One host for each batch** | In a model of 249 machines a quarter of the maps were remote, and two sites' votes lay 9.5 s apart | Kept: 1%, and 2.6 s |
| **No longer batches than blocks need** | With large splits, holding a batch's earlier outputs only made garbage | Kept: a first job's tasks waited 0.9 s for the collector, in place of 1.8 |
| **A warm-up that passes through Spark** | A standby that had never run a job finished at 23.0 s, against our engine's 17.0 | Kept: in one run each, together with the row above, a first job's compilers took 7.2 core-seconds in place of 14.1, and its stages 9.2 s in place of 10.7 |

The warm-up of the kernel stays. We did not measure again what it saves. Under dynamic allocation neither runs.

**A wrong guess:** we first dropped the warm-up through Spark, since a trial showed a gain of only 3 core-seconds in 44. Most likely the trial's tasks had interrupted the kernel's
warm-up, which gave way to any Spark task. The benchmark's cold standby sent us back to it.

## The decision

We had set the rule beforehand: Spark's engine wins unless it stays over 15% slower on the main number or in CPU, or cannot reach the target's shape.
Figures are medians of Spark's over ours, from runs in turn, with every answer checked.

| Setting | Spark's at | Time | CPU | Record |
|---|---|---|---|---|
| Standard, no fault | `d5e80da` | 1.01 | 1.00 | [engines.txt](../testing/bench/results/engines.txt) |
| Standard, a site dark at the worst moment (two runs against three) | `d5e80da` | 1.02 | 1.04 | The same |
| Standard, a site dark and a standby that never ran a job | `d5e80da` | **1.16** | **1.22** | The same |
| Standard, garbage from 80% on | `d5e80da` | **1.22** | **1.54** | The same |
| One host, 90,154 maps by 4,000 partitions on 369 MB | `b15408f` | **1.55** (24.2 s against 15.6) | | [engines-attempts.txt](../testing/bench/results/engines-attempts.txt) |
| The same with 371 maps, as a first job | `b15408f` | **3.5** | | The same |
| 4 x 8 machines, no fault | `b15408f` | 1.03 | 1.05 | [engines-4x8.txt](../testing/bench/results/engines-4x8.txt) |
| 4 x 8, a site cut off late | `b15408f` | 1.12 | 1.04 | The same |
| 4 x 8, the same with a standby that never ran a job (one run against two, before the warm-up) | `b15408f` | **1.29** | **1.32** | The same |
| 4 x 8, small splits and 4,000 partitions | `b15408f` | **2.17** | **1.71** | The same |

We chose Spark's. It is within the margin on the worst fault and in CPU, and it runs the target's number of tasks. It also deleted 4,500 lines, and gave providers their own
Spark, its pages, dynamic allocation and the shuffle service.

**The evidence for the faults is thin.** Runs of one series differ by up to 60%, and the host took more time from Spark's commands than from ours in both of the last sittings. That may be
chance, or the price of waking more threads in a virtual machine. The sitting before gave 1.15 with a site dark, and 1.03 with a new standby. With garbage, CPU follows how many tasks
the standbys repeat, which varied from 3.1 to 4.5 attempts a task under both engines.

**Tiny blocks are the real loss.** Spark fetches each block by itself, where our engine sent a machine's small blocks as one, and every run writes a block to every partition, even an empty
one. At the target's 55 KB a block, we expect that to cost about a tenth of a reduce's CPU. No site of more than eight machines has run this engine.

## Left

- While a machine is in quarantine, a stage names the other executors, and so its maps lose their preference for the hosts of their splits.
- A driver that is paused for over 8 s loses all its executors.
- A replaced shuffle stays on the disks until its job is closed.
- A probe does not pass through Spark's scheduler, or through a shuffle service.
