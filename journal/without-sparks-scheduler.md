# Assignments without Spark's scheduler

Status: Superseded by [spark-stages](spark-stages.md). Spark schedules the tasks now. The code is in the history, at `d44eaab`.

## The problem

The planner chooses every task's machine and moment ([site-engine.md](site-engine.md)), and then had to tell Spark: the assignments of
one planning step were a Spark job, a "wave". Cores fall free one at a time, so most waves held one task, and each paid for a stage, a
broadcast of its closure, the executor's fetch of that broadcast, a dozen listener events and the clean-up.

We found it while looking for something else, in a table of CPU time by thread. One site of 8 cores and two executors, a night of 16 GiB
in 290 tasks, on a shared EPYC host; the range is over two starts of the site:

| Core-seconds | First job | Second | Third | Fourth |
|---|---|---|---|---|
| The tasks' own threads | 82 to 85 | 77 to 80 | 53 to 77 | 57 to 78 |
| The driver | 14.0 | 7.3 to 8.1 | 3.1 to 5.2 | 3.5 to 5.5 |
| The executors' other threads, without network, collector and compiler | 5.3 to 5.4 | 3.6 to 3.9 | 1.5 to 2.6 | 1.7 to 3.1 |

A third of the driver's time was its compiler, at work on Spark's scheduler. The driver shares the site's cores, so this was also wall time.

## The options

| Option | |
|---|---|
| Higher thresholds for the optimising compiler | Tried: see [warming-up.md](warming-up.md). It moved the cost and did not remove it |
| Fewer and fuller waves, with more work queued at each machine | Not built. Queued work makes the tail uneven and an urgent task late, and all of it goes on probation when its executor dies. Large sites already had a gap of 100 ms between waves for this reason |
| Executors poll for work through Spark's plugin interface | Not built. It needs only public calls, but a call there cannot wait, so an idle machine would have to ask every few milliseconds |
| **One call for each assignment, on the connection that Spark keeps to each executor** | Chosen |

## The result

One site of 4 cores, 8 GiB, 145 tasks, on a busy Xeon; one start each, minutes apart. The second row also has the rehearsal, which spares the driver little.

| The driver's core-seconds | First job | Second | Third |
|---|---|---|---|
| Waves (`d7483b5`) | 7.8 | 4.9 | 2.4 |
| Calls (`484fee3`) | 1.6 | 0.9 | 0.5 |

The executors' other threads went from 2.8, 1.7 and 1.2 to 0.5, 0.4 and 0.3. The code is shorter too: gone are the endless locality wait
that pinned a task, the retries that only reported a loss, and the gap between waves. Editions now travel as arrays of numbers, because
compiling Java's serialisation showed up next; that change was not measured by itself.

## The price

- Spark still finds, starts and restarts executors, authenticates every connection and serves blocks. But its scheduler does nothing, so its
  pages show executors and no jobs. That departs further from the plan of letting Spark schedule.
- `Desk` and `SparkHost` use Spark's RPC classes, which it marks as internal, as it does the block manager that we already use.
- Spark ended an executor whose own task thread met a fatal error. Now the assignment is reported lost, and its tasks go on probation.

## A wrong guess

We had blamed the class loader that each program gets, expecting the kernel to be compiled again for each job. A repeat of a job keeps its
loader, and a new loader on a warm machine cost about a core-second of compilation in two executors together. The isolation stays as it was.
