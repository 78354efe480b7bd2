# Dead machines, silent machines, and tasks that kill them

Status: The part on silence is superseded by [spark-stages](spark-stages.md): Spark now ends a silent executor. The rest holds. The code is in the history, at `d44eaab`.

## Silence

Prototype figures: a paused executor cost 162 s with Spark's defaults, and 14 s with its network timeout cut to 6 s. But Spark's
verdict kills the executor, and with it every shuffle file. A timeout short enough to be useful would do that to healthy
executors on a busy host.

So there are two verdicts. Spark's stays at 120 s. The planner's comes after twelve missed pulses, 6 s, and destroys nothing: the
machine's running work is given to others, reducers stop waiting for its blocks, and its outputs are recomputed as they are needed.
If it speaks again, whatever has not been replaced counts again. Silence is counted in the driver's own ticks, so a driver that was
paused suspects nobody, and the last machine is never given up.

In the lab, on a host with a load average near 80: 1 GB, two machines of two cores at each site, the fault 2 to 2.5 s after the
submitting command started. One run each; all gave the same result, and no standby ran a task.

| Fault | Submit to result | Attempts at that site |
|---|---|---|
| None | 3.9, 4.0, 4.4 s | 163 |
| An executor killed | 7.6 s | 242 |
| A machine killed, worker and all | 7.1 s | 252 |
| An executor paused | 11.9 s | 246 |

With a whole lab of four such sites confined to two cores of that host, two jobs of 256 MB took 15 and 10 s, and no machine was
taken for silent.

## Who killed the JVM

A task that calls `System.exit` must fail its job. An operator's `kill -9` must not, and neither must being the neighbour of such a
task. From outside the three look alike.

| Option | Why not |
|---|---|
| A child JVM for every task | Cold code: a cold JVM doubled the kernel's CPU in the prototype |
| Count deaths, and blame a task that was present at three | Neighbours start in the same order, and are present too. Each death costs all jobs their shuffle files |
| Read the exit code, or look for the caller in a shutdown hook | Misses `halt` and crashes, and the embedded engine cannot see its own exit code |
| **Probation** | Chosen. The others were not built |

Whatever was running when a JVM died runs next in a child JVM, one task at a time. If it succeeds there, its output is piped back
and used, so an innocent task pays a JVM's start and is not computed twice. Only the child's death is reported, and then the rest
of that job runs in children too. A child that ends by SIGKILL or SIGTERM is tried three times before it counts, since an operator who kills a machine kills its
children as well. On a cluster the driver knows what was running. The embedded engine dies with its tasks, so it keeps a marker file
for each running bundle, which the next engine reads.

Lack of memory is treated alike: the task that meets the error in a shared heap need not be the one that filled it. It is reported
only if it recurs in a child that has the whole heap to itself.

## Hangs

Java cannot stop a thread. A job's code therefore runs on a thread of its own, while Spark's task thread watches the kernel's progress
and can answer and free the core without it. Time spent waiting for the store is the site's trouble and never a hang. The next tries run in a
child, which can be killed. The abandoned thread may spin on, so its JVM is replaced once it holds no open job's files, or sooner if such
threads come to outnumber its cores twice.

At first a child could not say that it was waiting for the store, so a stuck store looked like a hang of any task on probation. It now
keeps a marker file while it waits. A message would not do: the parent does not read the pipe while it is blocked in sending input.
