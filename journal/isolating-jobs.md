# Isolating jobs

Date: 2027-01-05
Status: Built
Problem: A job could change another job's result, or cause its failure, at every site alike, so that no vote noticed.
Options: Check the defaults after each task; scan for forbidden calls; give every job its own JVMs; scan against an allow-list.
Result: Code that uses only allowed members shares the executor's JVM. All other code runs in child JVMs. Failures are confirmed in a fresh JVM.

## How we knew

A job called `TimeZone.setDefault` and `Locale.setDefault`. The next job, which only formatted a date and a number, committed
`09:00:00 JST` and `1,5` with a valid receipt. Separately, a class initialiser ran out of memory because a neighbour had filled the heap.
Its class stayed broken in a kept loader, and the `NoClassDefFoundError` of each later task was voted as the job's own failure.

Tests against the old code showed two more cases. A static set that one job had filled from its input reached the next job with the same jar.
And a job that caught its neighbour's `OutOfMemoryError` went on with a fallback value.

## Which jobs share a JVM

| Option | Verdict |
|---|---|
| Compare the defaults after each task | Not built. A job can set and restore them while another runs beside it |
| Scan for forbidden calls | Not built. Whatever the list forgets is a wrong answer, and reflection defeats it |
| Child JVMs for every job | Simplest, but every job would pay the start that is measured below |
| Scan against an allow-list | Chosen. Whatever the list forgets costs only time |

The scan follows the constant pools from the job's class, through its own jar and the shipped ones. That is complete only because
reflection, class loaders, method-handle lookups, deserialisation and native code are not on the list.

A child runs one task at a time. One child with many threads would compile only once, but a job that sets a default would then disturb its own tasks.
For the same reason a child restores the defaults and properties after a task that changed them. It reloads the job's classes too, since a class initialiser may have set them.

## What it costs

One site of a lab with 2 cores a site and an embedded engine. Figures are core-seconds of the engine and its children, for three jobs in a row.
The host was busy (load 35 to 55 on 32 cores), and the variants ran one after the other, so small differences mean nothing.

| Settlement, after a first job | 512 MiB | 1 MiB |
|---|---|---|
| Before | 1.93, 1.70, 1.43 | 0.10, 0.08, 0.07 |
| A new loader for each job ID | 2.33, 2.24, 2.05 | 0.13, 0.10, 0.11 |
| The loader is kept if all static fields are constants (chosen) | 1.68, 1.62, 1.64 | 0.06, 0.07, 0.09 |

A new loader costs about 0.6 core-seconds in each JVM. So the built-in jobs gave up their three static objects, and a test keeps them so.

| | Hadoop, 1 MiB | Hadoop, 512 MiB | Streaming, 1 MiB | Streaming, 512 MiB |
|---|---|---|---|---|
| Before, in the shared JVM | 1.4, 1.1, 1.3 | 5.6, 6.5, 6.7 | 2.4, 2.1, 2.3 | 9.7, 9.5, 8.9 |
| In children | 7.6, 7.3, 7.5 | 15.8, 15.1, 15.9 | 6.5, 6.8, 6.3 | 17.1, 18.0, 18.1 |
| With the optimising compiler's thresholds 20 times as high (chosen) | 4.7, 5.1, 4.7 | 11.4, 10.5, 11.2 | 5.0, 5.5, 4.7 | 17.2, 18.9, 17.2 |

With 900 MiB, Hadoop took 13.2 and 12.7 against 6.4 and 5.9, and streaming 19.7 and 18.1 against 12.4 and 12.2 (second and third jobs).
The cost therefore looks fixed, at 1.5 to 4 core-seconds for each child, but we did not measure a long job. These jobs ended about 1 to 4 s later.
Not built: a spare child that is started ahead of time.

## Failures

A failure in the shared JVM is never reported. The job's loader is closed, the job runs in children on that machine from then on, and the task
runs again as the first task of a new child. A failure in a child that has run other tasks is treated alike.

One exception keeps a job with a bug from starting a JVM for each task. Once an exception has happened in a fresh JVM, later ones with the same class
and lines are reported at once. In the test, 100 failing maps on two cores start two JVMs.

A job that catches an `Error` never fails, so confirming would not help. The scan sends it to a child, where no neighbour shares its heap.
A child exits at its first `OutOfMemoryError`, so that the size of its heap cannot reach the result either. The task then gets a larger heap.

## Wrong guesses

- We expected Spark's long class path to slow a child's start. Half of the start was Log4j. With its simple logger, a child reached the job in 0.5 s instead of 1.7 s.
- We took `Runtime.maxMemory` for a constant. The parallel collector changes it, so children of the "wrong" size were replaced in the middle of a job.
- `MessageDigest` looked harmless, but `getProvider` hands out a `Map` that the whole JVM uses. What a member returns matters as much as what it does.

## What a review found

Someone who had not written this attacked it through the command line, on a lab of four sites. The first four jobs committed a wrong answer with a valid receipt.

| Attack | What happened | Change |
|---|---|---|
| `static final String` from the clock; two constants that depend on each other | The kept loader gave the next job the first job's time, or 10 in place of 11 | A loader is kept only if no code assigns a static field |
| A subclass of `Charset` that calls itself UTF-8 | The thread kept its decoder, and the next job decoded with it | Only a few classes of the JDK may be extended |
| A `finally` that throws, inside `catch (RuntimeException e)` | A neighbour's `OutOfMemoryError` became a fallback value | See below |
| Appending to a file in the working folder | Each task saw what earlier tasks of its child had written | A child empties its folders after each task |
| Hanging inside `synchronized (System.err)`; closing that stream | A later job made no attempt in 40 s, at sites that were "ready"; the engine's log went silent | A job that uses the standard streams runs in children |
| `sh -c 'sleep 4711 &'` | The process outlived its job | Processes inherit a variable by which they are found and killed |
| Reflection into `java.util` | The job failed, since children lacked the engine's `--add-opens` | They inherit those options |

No scan of handlers can show that an Error never turns into an exception, since any call in a `finally` may throw, and the JDK wraps Errors too.
Sending every job with a `catch` to children would slow down most jobs. Instead, each job holds a soft reference, which the JVM clears before any
`OutOfMemoryError`. Once it is cleared, a job that has any handler moves to children, and its running tasks are repeated. The built-in jobs have no handler.

Hadoop's children took 4.4 and 4.5 core-seconds on 1 MiB, and 14.8 and 14.9 on 1.5 GiB (2 cores, load 35).
A class-data archive gave 4.0, 4.1 and 3.6 on 1 MiB, against 4.2, 4.3 and 4.1 just before (load 10). Making it took 14 core-seconds and 77 MiB, so we left it out.

## What remains

- Jobs in children could still meet at an absolute path or on the network, and change any file of their user. They have since been given [a sandbox](bugs/a-job-could-delete-the-store.md).
- A task that hangs while it holds the monitor of a JDK class or of a string can make a neighbour wait for the task limit, before that moves to children.
- A class that names a sibling in its nest is judged with that sibling, and so may run in children without need.
- A client calls a job's `plan` in its own JVM, to learn its rounds. A program that submits several jobs is not protected from them. Coordinators run no job's code.
- A class of the JDK or the kernel whose initialiser failed stays broken in that executor. Jobs that need it then run in children, until the executor restarts.
