# Spark's scheduler under faults

Date: 2027-01-05
Status: Done. The last section lists what is left.
Problem: The engine that runs Spark's stages had met corruptions and killed machines, but not broken disks, dead threads, long service or strangers.
Options: For a machine that fails Spark's tasks: Spark's own exclusion, more retries, or avoiding the machine in our planner.
Result: The planner avoids it. The review found no wrong result, but several ways for one site to hang or give up. Each now has a test.

## What the review found

| Fault | What happened | Now |
|---|---|---|
| One disk is nearly full | Spark retried on the core that had just failed, four times in 0.1 s, and gave the stage up. Every task of the stage met trouble | A machine that fails one batch twice is avoided for a minute |
| A cleaner removes Spark's folder for shuffle files | Spark never made it again. Every task there failed, and the probe still passed | It is made again before each task, and the probe writes to it |
| A machine breaks after a stage named it | Spark recomputed the stage's outputs on the broken machine | Spark asks the planner for the machines each time that it submits the stage |
| A quarantine ends in mid-stage | The stage kept to the machines that it had named | It is withdrawn if that gains a quarter more cores |
| A run starts after Spark has abandoned its recomputation | Its tasks stayed with a finished stage for ever, so the next round never began | The run is refused |
| A shuffle file is gone, in local mode | Spark still read the file after its outputs had been replaced, and stopped there each time | At a reduce's second such failure the whole round is replaced |
| One of Spark's threads runs out of memory, in local mode | The engine lived on without the thread | The engine ends |
| A stage's end overtakes the one-way report of its last task | The task ran twice, 18 times in 1,200 small jobs on a crowded host | The report is a call. It happened in none of 1,200 jobs |

The last row has no test in the build, since we found no way to force the order. Over those 1,200 jobs the driver's heap grew by 0.1 MB after the
first 200, and its threads, open files and scratch files did not grow.

## A machine that fails Spark's tasks

| Option | |
|---|---|
| `spark.excludeOnFailure` | Not tried. A stage that names only an excluded executor would wait a day for it |
| A large `spark.task.maxFailures` | Not tried. The failing core takes the same task back at once, for as long as the others are busy |
| **Avoiding the machine in the planner** | Chosen. It uses the withdrawal that a quarantine uses. If every machine fails, the tasks meet trouble as before |

At first every failed run counted, also a reduce that could not fetch from a broken neighbour, and a run that had no task left. Then both machines of a
test counted as failing, so neither was avoided, and the stage met trouble. Those two kinds of run no longer count.

## Threads

`SecurityIT` allows the engine 120 more threads while strangers connect, and saw 133 and 169. The control port spent 64 on them. The rest were Spark's,
which frees old broadcasts through two pools of up to 100 threads, and no setting bounds those. Now one thread watches all unproven connections, and a
cluster's driver collects its garbage when its last job closes, so that broadcasts do not pile up.

## Ports

Spark's public settings cannot make a port hang up on a stranger, so [security.md](../docs/operating/security.md#what-a-stranger-gets-from-sparks-ports) says what one gets.
We expected Spark 3.5 and 4.0 to serve a block to whoever guessed its transfer's number. The code of 3.5.10 and 4.0.5 refuses that, as 4.3.0 does.
During a job, a stranger's long frame made the driver buffer 968 MiB and an executor 705 MiB before Spark closed the connections. The job was right and no slower.
The firewall rule was tried between two network namespaces.

## A paused machine

Settlement on 4 GiB, three machines of one core a site, one machine paused during the maps, three runs each on a crowded host. Without a fault both took 9 s.

| Scheduler | The machine is given up after | The job takes | A standby joins in |
|---|---|---|---|
| Our former one | 5.1 to 5.8 s | 14.2, 17.4, 17.7 s | two of three runs |
| Spark's | 7.1 to 7.4 s | 18.7, 17.3, 17.7 s | all three |

## Left as it is

- A driver that is paused for over 8 s takes all its executors for dead, and the site's intermediate data is computed again. In a lab they were back after 4 s.
- The shuffle files of replaced outputs stay until the job closes. A job that is stalled for days adds a small shuffle with each retry.
- By Spark's code, a reduce fetches from all its shuffles at once, with 16 MiB in flight for each. Many large shuffles in one round were [tried later](bugs/doubts-that-were-tried.md).
- Spark gives a silent executor up only after asking the master to end it. A master that is silent at the same time was [tried later](bugs/doubts-that-were-tried.md).
