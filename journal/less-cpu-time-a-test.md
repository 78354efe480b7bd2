# Less CPU time for a test

## The problem

A whole run of the tests kept 32 cores 93% busy for 40 minutes ([cores for each test](cores-for-each-test.md)), so 25 minutes need 40% less work.
All figures here are from a host with a load of 15 to 80 on 32 virtual cores. That changes a process's CPU time by up to half, so only figures in one row, taken in turn or at once, can be compared.

## Where it went

`perf record` on whole classes, before any change. The Hadoop class was stopped after 130 s.

| Core-seconds | `EmbeddedWrongSitesIT` | `ClusterAnswersIT` | `HadoopFormatsIT` |
|---|---|---|---|
| Coordinators | 141 | 92 | 86 |
| Engines and executors | 63 | 240 | 71 |
| Spark's masters and workers | | 51 | |
| Commands | 118 | 47 | 59 |
| The lab's commands | 96 | 36 | 2 |
| Hadoop's tasks, their child JVMs, and the tracer | | | 83 + 35 + 26 |

No process has a hot spot. Half of a command is the JVM itself, which loads and compiles. A coordinator's time is spread over code that is too cool for the second compiler, and so stays in the first one's profiling form for good.
An idle lab of four sites takes a fifth of a core.

## Each change

| Change | Who gains | Core-seconds, before and after |
|---|---|---|
| BouncyCastle's jar without its signature. A signed jar's classes cannot be archived, and its manifest has 850 KB | Every process | `sites`: 1.54, 1.37 |
| One compiler thread in a JVM that has only the first compiler. Several wake each other, which is dear in a virtual machine | Every short command | `sites`: 1.32, 1.02 |
| Two in those that hash | `get`, `verify`, `dataset put`; in a checkout `hadoop` and `try` | `get`: 2.49, 1.96. `hadoop`: 4.35, 3.98 |
| Netty does not load the flight recorder; the lab reads only the command that was named | Commands | Not timed by themselves |
| An archive for the command of a bundle, which had none | Nights on separate machines | `sites`: 2.18, 1.18 with the one compiler thread; 0.56 s of wall time for 1.02 |
| Static archives from the classes that a real lab has loaded, for eleven classpaths (`archive-classes`) | Whole runs of the tests | `jobs`: 1.26 with the command's own archive, 1.08. The daemons were not timed by themselves |
| Only the first compiler for coordinators | Tests | A start and ten jobs: 14.7, 10.1. With the second compiler and no profiles: 13.3 |
| No profiles for engines | Tests | The same: 20.8, 14.7. With only the first compiler: 12.2, but that hashes ten times as slowly |
| The coordinator's frugal compiler for `lab generate` and `lab check` | Labs | 24 MB: 5.8, 3.6. 1 GB: 7.8, 7.2. The check was not timed |
| Less inlining and fewer threads for the simulation | Tests | 250 seeds: 153 on four threads; 128 on one; 87 on two with less inlining; 112 with only the first compiler |
| The checks of style run beside the tests | `testing/run` | The build before the tests takes 32 s for 140, and the archives add 48 |

`StripesIT`, old and new at once on four cores each, took 162 s and 296 core-seconds, and 110 s and 202.

Less work leaves reserved cores idle where a class waits for the sites' timers. Such classes now share four cores in pairs: `RestartIT` and `EmbeddedWrongSitesIT` passed so in 335 s, while other work also used those cores.
A short class may take a spare place on shared cores ahead of a longer one that waits for free cores.

Coordinators that hash Hadoop's 50 MB of jars for each job keep the second compiler: without it they took 34 s each in `HadoopFormatsIT`. So do those of the longest labs, by analogy with the simulation. Two classes run with the options that users have.

An archive changes no class's bytes. The JVM ignores one whose jars differ in size or time, and the lab names each after its JDK and classpath.

## The whole run

On cab7cd58 and 26 cores, the build and the archives took 58 s, and the tests 1,976 s. The cores worked 44,164 s, 86% of the time. The 71,060 s of before included some other work, and `EnduranceIT` now failed early, so the gain is less than 38%.

| Classes | Core-seconds that they reported, before | Now |
|---|---|---|
| The simulation and the model | 10,029 | 6,888 |
| `OutsideCheckIT` | 7,910 | 4,507 |
| Hadoop's jobs | 6,194 | 4,834 |
| All others | 30,120 | 20,329 |

The drills took 539 s for 1,350, and the longest test of `ApacheHadoopIT` 174 s for 222, against a limit of 300 s for each command.

**25 minutes are not shown.** The classes reserved 47,200 core-seconds, so we reckon 28 minutes on 32 cores, and 24 if no core ever idled. The rest must come from both ends:
the five runs on eight cores reserve 14,000 core-seconds and report 5,900, and Hadoop's tasks still cost 1.35 s each. We took no more cores from them, since only whole runs could show that they stay steady.

## What did not pay

| Tried | Result |
|---|---|
| An archive of the JDK's classes for Hadoop's tasks | 1.05 to 0.97 for a task |
| An archive of Hadoop's classes for them | Not built. YARN's class path starts with the working directory, and the JVM uses no archive behind a folder that has files. Reordering would change which class a task gets |
| Only the first compiler for them | 0.97 to 0.79, but a user's long task needs the second |
| Two compiler threads for them | Nothing |
| Later compiling, huge pages or a fixed address for the archive, in a command | Nothing, or worse |
| The options of `get` for `lab generate` | Worse: 9.4 for 5.8 |
| Polling through one client | Not built. Of 86 commands in `EmbeddedWrongSitesIT`, at most 6 repeated a look |

A task's 1.1 s are the JVM's start (0.15), Hadoop's settings (0.2), its security classes (0.3), writing `job.xml` (0.2), and other classes. `HadoopFormatsIT` starts 358 tasks.

## Wrong guesses

- **That signatures and hashing dominate the simulation.** No method has over 3% of it. A third was the second compiler, which each of its classes pays anew.
- **That a command is mostly picocli and TLS.** Its compiler threads took 41%.
