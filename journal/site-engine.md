# The engine: Spark for processes and bytes, our own planner for decisions

Status: Superseded by [spark-stages](spark-stages.md), except for the choice of Spark. The planner and the shuffle files described here are deleted. The code is in the history, at `d44eaab`.

## The problem

A site must run 94,000 tasks on 250 machines and move 20 TB between them, on a cluster that the provider already operates.
It must also do things that no map-reduce engine was made for: run one map alone, run a task anywhere but on a given machine,
swap a finished task's output while reducers run, and say exactly which attempts each reducer read.

## Why Spark

Prototype figures: the settlement job on 8 GB and 8 cores, unvoted, on an ordinary night.

| | wall s | core-s per GB |
|---|---|---|
| Spark SQL | 23.0 | 22.1 |
| Hadoop MapReduce, local runner | 12.5 | 11.6 |
| Spark RDD of byte records | 11.1 | 10.0 |
| Canonical kernel, hosted on Spark | 2.5 | 2.4 |
| The same kernel on a thread pool | 2.1 | 2.0 |

So the records belong in our kernel, and the host matters little for speed. What Spark adds for its 0 to 17% is the part
that is dull to write and hard to get right: acquiring and restarting processes under a cluster manager, launching tasks, and a
block server. A pool of our own was not built.

## How much of Spark

**Its whole scheduler**, as in the prototype: each round is a shuffle stage, and a replaced map goes into a second, "patch"
shuffle that reducers read beside the first. It needs only public calls. But the prototype had shown what comes with it, and
writing out the engine's contract showed more:

- After losing an executor Spark recomputes on its own, and in the prototype reducers consumed a corrupt recomputation. The
  engine would have to learn after the fact which attempt is current, and two reducers of one stage could differ.
- With two reduce rounds it is worse: a lost round-one output is recomputed from the lineage that it was first made with, which
  includes any map output that has been outvoted since.
- Each replacement is one more shuffle for every later reducer, so patches need compacting.
- A stage's tasks are fixed when it is submitted. "This one first" and "not on that machine" come later.
- A task that kills its JVM is retried, by Spark, in the next shared JVM.

**Its executors and block transport only.** A pure planner hands out work as cores fall free. Each assignment is a Spark task
without dependencies, pinned to the chosen executor; a retry by Spark does nothing but report the loss. A bundle's output is an
ordinary Spark shuffle file, which reducers fetch by name through Spark's transfer service. The map-output tracker, whose private
calls crashed the scheduler in the prototype, is never involved.

(The Spark tasks were later replaced by plain calls: [without-sparks-scheduler.md](without-sparks-scheduler.md).)

I chose the second, and built only that. It was decided by the list above and not by a measurement: with it, every one of those
cases stops existing, and what remains can be tested without Spark. The prices:

- `SparkBlocks` calls Spark's block manager and index resolver, which Spark marks as internal. An upgrade can break that
  class; the compiler or the first cluster test will say so.
- No external or push-based shuffle service. A killed executor loses its files although its machine lives.
- Placement, fairness and noticing silence are our code: the `plan` package.

## Bundles

In the prototype a shuffle block cost about 30 µs, and sixteen small maps to a Spark task were 14 to 20 times faster than one.
My first plan sized bundles by input bytes. That is wrong for a job whose code is slow: 256 tiny files at a second each would
hold back their votes for minutes, and sites of different sizes would start tasks in such different orders that standbys would
wake. So a round starts with one task to a bundle, and then aims at 200 ms of measured work, more when there are many
partitions (2 s at 4,000). A bundle that takes twice that hands back the tasks that it has not started.

That still left one long task, such as a hot partition among tiny ones, holding up the votes of its bundle's other tasks, which
another site might have cast long before. So once a bundle is a further second late, the planner keeps only the running task in it and
gives the others to other cores, even those that had finished. That wastes one bundle's work at most.

## Measurements

On a shared 32-core host whose load average was 35 to 50, so trust the ratios. The engine alone, driven through its socket,
with 8 cores: embedded, or two executors of four. "Bare" is the same kernel and checked input on a thread pool, with segments
kept in memory and no part stored; its runs alternated with the embedded ones.

| Settlement, 8.5 GB (16 links to one night of 0.5 GB), 656 maps, 64 partitions | wall s, three warm runs | core-s |
|---|---|---|
| Bare | 5.9, 4.4, 5.8 | 35.0, 33.7, 36.5 |
| Embedded | 7.8, 5.9, 5.1 | 39.3, 39.5, 36.7 |
| Cluster | 5.1, 5.8, 5.8 | 46.3, 46.3, 43.9 |

By medians that is 12% more CPU embedded and 32% on a cluster, which includes writing the 2.4 GB of segments, and on a cluster
sending half of them through sockets and compiling in three JVMs. The wall times are within the host's noise.

| | Embedded | Cluster |
|---|---|---|
| Two rounds on 1 MB, 57 tasks: first job | 0.39 s | 0.77 s |
| The same, tenth to twelfth job | 0.09 to 0.11 s | 0.14 to 0.15 s |
| Survey of 8.5 GB in 640 files | 1.7 s | 1.7 s |

The target's shape, on the cluster with a 512 MB driver: word count with 90,000 maps and 4,000 partitions. Each map had 64
records, so most segments were empty; this measures the bookkeeping, and is not comparable with the prototype's full grid.
The maps took 3.4 s and the reduces 8.3 s. There were 374 shuffle files, and 68 MB of live driver heap at the end.

One map, one segment, one partition and one part of 579 MB went through executors with heaps of 480 MB, and equalled `sort`'s output.

On HDFS with four machines and two copies of each block, 133 of 146 maps ran on a machine that held their split; chance would
give half. A core never waits for a local split: it looks a little way down the queue, then takes the head.

Not measured: more than four machines. The gap between waves (100 ms at 4,000 cores) is from reasoning about how Spark's scheduler
scales, not from a run.

## What went wrong

- Every executor died at its start, in a loop: the plugin interface's `hostname()` throws in an executor, whose RPC
  environment has no address. The embedded engine, which was tried first, could not show it.
- A standalone master that is restarted forgets its applications, and the driver waits for ever. The engine now exits after 30 s
  without a machine. With the master killed and restarted in the lab, the next job committed after 56 s.
  That is the master alone, and standbys take over meanwhile; a whole site that was killed was ready 11 s after its restart, on a busy host.
  The wait was left at 30 s: a new engine on a cluster forgets which tasks are on probation, so it must outlast the replacing of executors.
- A worker keeps a killed executor's shuffle files until the application ends, and an engine never ends. Executors now
  hold a lock in their folders, and each new one deletes the folders whose lock is free.

## Found in review

**A certified wrong answer, from a cache.** A machine kept one class loader for each jar, so that the next job found its code
compiled. That also kept static fields. A mapper that read its `--file` into a static table once, as Hadoop jobs commonly do, was
submitted twice with different files. The second job used the first one's table, at both active sites alike, and got a valid
receipt. Voting cannot see an error that every site makes.

| Classes are shared by | Outcome |
|---|---|
| jobs with the same jar | the wrong answer above; the same with a parameter kept in a static field |
| nobody | right, but every repeat of a job starts in the interpreter. Not built or measured |
| jobs with the same jar, class and parameters, and no shipped file | chosen: right for all that a job can learn before its input |

What tasks derive from their *input* and keep in static fields can still reach a later job. It reaches the other tasks of the same
job too, so such a job was never deterministic. (That was not enough: see [isolating-jobs.md](isolating-jobs.md).)

**A job that left its thread interrupted stalled for ever.** The next read or write of the store closed its channel, which counted
as the machine's trouble, and each site stepped aside in turn. The flag is now cleared before every call to the store; cancelling
has a flag of its own.

**An exception in a thread that a job started killed the executor,** since Spark ends one at any uncaught exception. The embedded
engine has no such handler, so the same job took 2 s there with one map, and on two machines had 8 of 34 tiny maps agreed after a
minute. Tasks now run in a thread group that only logs such an exception.

## Thousands of tiny files: a false alarm

With the whole lab on two cores of a busy host, the test with 2,000 tiny files took 164 s on Spark clusters and 261 s on HDFS, and a
one-file job beside it seemed to be held for 150 s. We suspected the bundling of tasks and the sharing of cores between jobs. Timing
each command under the same conditions, once, cleared both:

| | `lab up` | `dataset put` | The job |
|---|---|---|---|
| Clusters | about 80 s | 39 s | 21 s (10 s alone) |
| HDFS | 63 s | 162 s | 44 s |

A test's time includes the start of the lab that it shares. On HDFS the rest is the creation of 8,000 synced files. The one-file `put`
that seemed held had not reached any site yet, which points to the launcher: the first command after a build makes the client's class
archive. The test runs on clusters again, and stays off HDFS.
