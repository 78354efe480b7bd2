# A JVM for each Hadoop task

## The problem

A Hadoop task must give the answer that it gives on YARN. The adapter imitated YARN with a new class loader for each task, in a child JVM that ran many.
A model that tested from outside, against a real cluster, found seven wrong answers with valid receipts, and all came from that imitation: the order of the class path,
the system class loader, `DriverManager`, the default time zone, and the names and modes in the working directory. Every site was wrong alike, so no vote could see it.

## The options

| Option | Verdict |
|---|---|
| Reset more of the JVM between tasks | Not built. The JDK's static state has no list, and the system class loader cannot be replaced |
| Have the engine start a new child JVM for each of its tasks | Not built. One of the kernel's splits can hold several Hadoop maps, which would still share a JVM. A child's class path has the engine's libraries, and the trial would need the same logic again |
| Have the adapter start a JVM for each Hadoop task, inside the child's sandbox | Chosen. It is the same code at a site and in a trial. The adapter is shipped with each job, so sites need no change, and stored jobs run as they did |

## The design

The child JVM keeps the kernel, and never loads the job's classes. For each map or reduce, `TaskJvm` lays out a `Container` and starts `TaskMain` in it, with YARN's class path.
The task's `Umbilical` carries input, pairs, counters and heartbeats over two pipes to `UmbilicalServer`, which calls the kernel. So the input's checks and the output's digests are where they were.

- An exception crosses as its printed trace and its frames (`TaskFailure`). Sites compare the frames, and no longer the exception's class.
- A full heap becomes an `OutOfMemoryError` in the child, so the engine tries again with more memory.
- If the task's JVM exits, the child exits with the same code, and the engine judges that as before.
- A job without reducers has a last round that only joins bytes. Hadoop has no such task, so it runs in the child.

The first attempt ended a task's leftover processes with `ProcessHandle.descendants`. That lists `/proc`, which the sandbox takes for a search of the machine's processes, and every task failed.
The task's JVM now has a process group of its own, which is killed, as on YARN.

## What it costs

The figures are from a host of 32 cores with a load of 75 or more, so they are rough.

- A task with next to no input takes 1.2 to 2.9 s of processor time in its JVM, and about 75 MiB (some 50 JVMs, sampled from `/proc`). A job of many small files pays that for each file.
- `quorate try` pays it in each of its runs: 42 s for a job of one map and one reduce.
- `ApacheHadoopIT` took 1,441 s for 122 tests, where an earlier run took 480 s for 115. The load rose to 290 during the later run, in which one trial then took up to 200 s, so the two runs cannot be compared closely.
- A child's memory is halved between its own heap and the task's. So the largest heap that a task can have is half of the executor's, where it used to share all of it with the kernel.
  The second JVM's memory outside its heap is in no budget.
- Every byte of input and output passes through a pipe, and each task copies the cached files. Neither was timed.

## What still differs

The NodeManager's scripts, tokens and environment variables are absent. The `classes/` and `lib/` of a job's jar lie in `job.jar/lib` as numbered jars.
The class path also has the adapter and Quorate's API, and Hadoop's libraries are its shaded client jars. A driver runs under a class loader of its own, as it does with `hadoop jar`.

## Cheaper starts

Processor seconds on JDK 17, outside a sandbox, on a host with a load of about 70. The variants ran in turn, 9 or 11 times each; these are the least, the median and the most.

| A child JVM, until it is ready | Seconds | Verdict |
|---|---|---|
| Before | 0.49, 0.56, 0.61 | |
| Logging is set up at its first use (`LateLog`) | 0.30, 0.33, 0.39 | Chosen |
| Also without Spark's jars, 32 for 154 | 0.18, 0.21, 0.23 | Not built. The JDK opens every jar in its search for services. But a lab's child would lose its engine's archive of classes, and a list of the jars that it needs could go stale unseen |

| A program that sets Hadoop up as a task's JVM does | Seconds | Verdict |
|---|---|---|
| As it is | 0.80, 0.89, 1.15 | |
| An archive of the JDK's classes | 0.76, 0.86, 0.93 | No gain to speak of |
| An archive of Hadoop's too | 0.57, 0.66, 0.80 | Not built. It takes 2.3 s to make, for each job on each machine, since the jars come with the job. And no archive is used behind the working directory, with which YARN's class path starts |
| Only the first compiler | 0.59, 0.71, 0.86 | Only if the executor has no other, as in the engine's tests. A short input does not mean a short task |
| Later compiling, fewer profiles, huge pages | 0.89 to 0.95 (medians) | Nothing |

The guess that an archive would halve that start was wrong.
