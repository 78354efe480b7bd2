# Warming up

## The problem

A standby may never have run anything when it must take over. Once that had taken 23.1 s where a fault-free run took 6.4. In a first job on a busy Xeon
(8 GiB, 4 cores), two executors spent 13 core-seconds in the optimising compiler and 10 more than usual in tasks. The compiler's log showed that three quarters of its time went
to Spark, Netty, Java's serialisation and class loading, and not to the kernel.

## The options

Four sites of 8 cores ran side by side on 16 GiB, each with another variant. The host's speed swung by 40%, but for all four alike, so only runs of one turn compare.
These are the executors' core-seconds in the first job, in two turns, while Spark's scheduler was still in use.

| Variant | In all | The optimising compiler | Tasks | |
|---|---|---|---|---|
| As it was | 127, 124 | 19.9, 13.3 | 82, 85 | |
| That compiler's thresholds 20 times as high | 118, 122 | 4.0, 3.9 | 94, 99 | Not kept: tasks run longer in slow code, and the compiling comes in the next jobs |
| A rehearsal of 60 scenes | 112, 102 | 10.9, 9.7 | 83, 77 | Kept, with 48 |
| Both, with 90 scenes | 114, 104 | 3.0, 2.4 | 91, 86 | Not kept |

In other turns, larger limits for inlining showed no steady gain. Transparent huge pages took 4, 6 and 7% off the tasks' time in a fourth job, and are now on, for the benchmark's peers
too. An earlier trial had shown nothing, because its variants ran one after the other. The largest gain was [leaving out Spark's scheduler](without-sparks-scheduler.md).

Not built: **a standby that runs a little of each real job.** It would warm the job's own code too, but that is the small part, and standbys would run users' code on every fault-free
night, hangs and crashes included. Nor an archive of classes for executors, since a rehearsal loads them anyway.

## The rehearsal

An idle site gives each new executor tiny made-up jobs, one at a time on one core. They use the real path (a jar with its own loader, checked input, shuffle files, a fetch through
the network), because compiled code is thrown away when it meets a class or a branch that it has not seen. The compiler's log confirms that the first real job then recompiles
only parts of the sort. Readiness does not wait for it: a lab started in 14.0 s without and 14.2 s with.

At `bf90932`, alternately, 4 GiB and 2 cores a site on a busy Xeon (`bench/results/small-setting.txt`):

| | First job, s | Its core-seconds a GB | Later jobs, s |
|---|---|---|---|
| Without | 11.6, 13.0, 13.5 | 10.6, 11.3, 11.8 | 10.4, 10.2, 9.33 |
| With | 11.6, 9.93, 12.1 | 9.61, 8.92, 9.75 | 8.72, 12.3, 8.24 |

In the standard setting a standby that had only rehearsed finished a takeover at 18.4 s, against a warm one's 16.0.

**It gains less than we had hoped, and costs more than it saves:** about 15 core-seconds and 320 MB for each executor, to spare a few. But it spends them when nobody waits. It may also cost warm
jobs something, since the kernel's calls into a job are then compiled for any job and not for one. Side by side we saw up to about 5%, within the noise, and a site that runs several programs
pays that anyway. Labs whose sites share cores, and most integration tests, turn it off.

Since reduces of more than 64 segments [sort in slices](kernel-speed.md#a-third-attempt), a quarter of the scenes have 72 maps. That costs each executor about 3 core-seconds more. On a busy Xeon a first
job's tasks then took 11.9, 12.4 and 13.9 core-seconds of user time, in place of 15.0, 15.5 and 15.9. The compiler's time did not change.

## The client

A command's first call leaves about 0.7 s after its start, on a busy host. The launcher's archive of classes had silently stopped being made when the Hadoop adapter's classes joined the
client's classpath. That is mended, and a test now looks for the archive. Nothing more was gained there.
