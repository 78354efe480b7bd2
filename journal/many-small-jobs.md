# Many small jobs

Date: 2027-01-10
Status: Stands. The goal of three times as many jobs an hour is not shown.
Problem: A settlement of 1 MiB cost 2.2 core-seconds. With 64 clients 11,700 ended in an hour, and the slowest 1% waited 53 s where the typical one waited 14.
Options: Fewer tasks; step only the jobs that changed; count a site's load once for all jobs.
Result: All three. Fewer tasks halve the cost, and the others save little while the cores are full.

## How it was measured

Four sites of two workers, and 64 clients in one JVM that each submit a job and wait for it, 25 s at a time. Every result was the generator's. All of it was pinned to **four cores** of a host whose load was 60 to 90,
so the cores set the pace, and the JVMs were still compiling: each run is faster than the one before. The figures are therefore not comparable with the 11,700, which had a whole host.

| In this order, in one lab | Jobs an hour | Typical wait | Slowest 1% | Core-seconds a job: coordinators, engines, executors |
|---|---|---|---|---|
| 40 maps | 6,500 | 32 s | 41 s | 0.96, 0.39, 0.72 |
| Joined | 13,200 | 16 | 25 | 0.56, 0.13, 0.31 |
| 40 maps | 8,900 | 21 | 36 | 0.72, 0.29, 0.51 |
| Joined | 19,400 | 11 | 17 | 0.42, 0.09, 0.17 |

## Fewer tasks

The night of 1 MiB has 40 files, and so had 40 maps. They were not joined, because joining was meant to save traffic, and no joining brings so small a job under 1%. But each map costs messages between executor, driver and coordinator, and a vote.
A regroupable job of under 4 MiB now gets a map for each MiB, if it has over 16 files and names no size of splits. Its result digest is the same.
Larger batches in the engine would have served every job, but would have left the reports and votes. They were not built.

## Stepping only what changed

Every turn of the coordinator stepped every open job. Now a job steps when it has had an event, and all do every 25 ms, when a job begins or ends, and on news of the engine. In the simulation, 32 jobs at once take 8,127 steps for 36,388,
and a job beside others ends at the same simulated moment.

**A wrong guess:** we expected that to halve the coordinator's time. On the four full cores a turn took longer than 25 ms, so nearly every turn stepped all jobs anyway, and the core thread took 0.22 and 0.17 s a job for 0.24 and 0.19.
(At that time every answer of the store stepped them all too.) A profile then showed a sixth of that thread in `jobsBeside`: each job counted all others, for each site, at each step. They are now counted once. That was not timed again.

## What stands in the way

The coordinators are now over half of the cost, and their profile is flat: signatures and the register's two names take about a third of the core thread, and gRPC as much as that whole thread. A job makes about ten calls to each site.
Binding many jobs under one name, and one call in place of a submission's six questions, would be the next steps. The order of jobs was not changed: the queue already starts the oldest first.

## In the benchmark

`RUNS=3 testing/bench/bad-nights crowd --size 300M --cores 1 --workers 1`, later, and again on four cores of a busy host. Each turn has 25 s, and the JVMs were compiling throughout.

| Turn | Jobs an hour | Typical wait, s | Slowest 1%, over that | A night at high priority, alone and beside them, s |
|---|---|---|---|---|
| 1 | 18,000 | 11.4 | 1.76 | 3.0, 7.9 |
| 2 | 22,200 | 9.6 | 1.58 | 2.7, 5.1 |
| 3 | 36,100 | 5.9 | 1.59 | 2.5, 5.6 |

On 32 quiet cores, in one turn after 25 s of warming up, `237f19e4` ended 115,000 jobs an hour and the release 67,700: **1.7 times, for a goal of 3**. The release's former 11,700 did not recur. The typical waits were 1.89 and 3.25 s,
and the slowest 1% waited 1.41 and 1.63 times that. The 16 GiB night took 0.99 and 1.02 times as long beside them. What limits the rate there was not profiled.

So the night misses its 1.2 only on a starved host. Priority pauses the small jobs' tasks at once, but a coordinator takes each peer's and client's events in the order of their arrival. In traced runs on a still busier host, the night's binding took 2.5 to 7.8 s,
and its statements came 3 to 8 s after its last task. The core thread's profile is flat: stepping all jobs a quarter, the register a quarter, signatures a tenth, the journal a twelfth.
So the likely cause is that the night's messages wait behind the others' at a full core thread; their wait was not timed. Lanes by priority would be the next step.
