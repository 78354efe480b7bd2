# Cores for each test

## The problem

`.ci/run` took 35 to 54 minutes on 32 cores, and refused three of five submissions. Nothing budgeted the cores: Maven started eight labs, 40 threads of simulation
and the engine's forks together, at a load of up to 290, against timers of 2 to 8 s. So a test's speed depended on which others happened to run beside it.
[The tiers](test-tiers.md) had tried to make the shares fair, with sessions and `nice`. A fair share of too little is still too little.

## The options

| Option | Result |
|---|---|
| Fewer forks in each pom | Not built. The modules' forks know nothing of each other, and Failsafe cannot start the longest class first |
| One Maven run for each class | Not built. Maven's start would be paid 500 times |
| A runner that starts JUnit itself, one JVM for each class, on reserved cores | **Chosen.** A class then takes about the same time alone as in the whole run, so a failure can be repeated on a few cores |
| Labs that share a larger set of cores | Not built. It would use more of the idle time, but Linux shares by sessions, so a lab with more processes starves its neighbour |
| Namespaces for users other than root | Not built. A user namespace makes them look like root to the tests. They get the cores only |

Each class also gets its own network, process numbers and `/tmp`. No port can be taken by a neighbour, nothing outlives its class, and the namespace's first process
is told the CPU time of every process that has ended in it. JVMs name files in `/tmp` after their numbers, so the numbers could not be private without it.

Memory is promised from a table, not enforced. The disk is still shared.

## Are the same tests run?

The runner has no list of classes: it asks JUnit for all that each module's `target/test-classes` holds, whatever their names. We compared its answer with a scan of the sources for
methods annotated as tests, which is what Surefire and Failsafe ran. It lacked only the runner's own samples, and one test of an example that is no module of the build. With inherited ones, it had 3,290 methods in 511 classes.
The split of `ApacheHadoopIT` was checked by comparing the sorted lines before and after: only the classes' heads and set-up differ.

**The first listing lost two classes.** JUnit's finished plan has no methods under a `@ParameterizedClass`, so `StoreTest` and `InputFileTest` seemed empty.
The comparison with the source files showed it. The list is now made by a filter, which sees every method, and a class fails if a listed method gets no verdict.

## Why `ApacheHadoopIT` failed

Each command of a test must end in five minutes, and two of this class's came near that even on cores of their own. So any crowding failed them.

| Command, on four reserved cores | Seconds, of 300 |
|---|---|
| The trial of 42 jobs, beside three other trials | 159 |
| `theRecordsAndCountersAreHadoops`: four jobs, beside three such commands that want the same two cores of each site | 192 to 248 |

The first failure's message names that limit. The second's was cut from the log, so its cause is inferred from these times. No limit or workload changed:
the trials now have a class and cores of their own, and the rest of `ApacheHadoopIT` has eight. On those, the longest such test took 222 s in a whole run, and the trial 187.
So more cores gained little, since the commands wait for the sites' slots. These two are still the thinnest margins that we know. Running the catalogue's commands one at a time is not tried.

## Where the CPU time goes

This is the whole run on 15fe071f. Other work took a few of the 32 cores. The build took 117 s and the tests 2,379 s, in which the cores worked 71,060 s, or 93% of the time.
So no better order can help: 25 minutes need about 40% less work.

| Classes | Runs | Core-seconds that they reported |
|---|---|---|
| Labs | 52 | 24,209 |
| The simulation and the model | 64 | 10,029 |
| `OutsideCheckIT`, whose drills took 1,350 s on eight cores | 3 | 7,910 |
| Hadoop's jobs, with `AgainstYarnIT` | 6 | 6,194 |
| Engines | 30 | 2,501 |
| All others | 366 | 3,410 |
| Not reported: killed sandboxes, and the other work | | 16,800 |

The next figures are from 12 cores of a host whose other 20 were busy, with a load of up to 180.

| Classes | Cores | Seconds | Core-seconds |
|---|---|---|---|
| `OutsideCheckIT`, ninety seconds of faults | 4 | 1,121 | 3,141 |
| `EnduranceIT` | 4 | 617 | 1,883 |
| `HadoopTrialsIT` | 4 | 443 | 1,618 |
| `OperatingIT` | 4 | 351 | 1,139 |
| `ClusterOutvotingIT` | 4 | 464 | 1,016 |
| `ApacheHadoopIT`, after the split | 4 | 543 | over 856 |
| Nine other labs | 3 or 4 | 33 to 192 | 86 to 574 each |
| 293 classes without a lab, an engine or the simulation | 4 in all | 763 | 2,349 |

A process that is killed with its sandbox tells nobody its time, so classes with Hadoop or streaming tasks show too little. The runner's last lines give the cores' own count too.

| Tried | Gain |
|---|---|
| The coordinator's frugal compiler for the engines of tests' labs, through `QUORATE_ENGINE_OPTIONS` | Not timed by itself. The optimising compiler had taken 237 of the engines' 660 core-seconds. It still compiles what is hot |
| Late optimising in `try`, `hadoop` and a trial's JVMs, as in a site's | Not timed by itself. It had taken 30 of 54 core-seconds in the trial's child, and 49 of 146 in `hadoop` |
| For a command's start: one compiler thread, less inlining, huge pages | Nothing: 1.2 to 1.25 core-seconds for `--version` each |
| Later compiling by the first compiler | Worse: 1.4 |
| Polling through one client | Not built. The longest classes do not poll; their commands are their load |
| A JDK image with other defaults for every JVM | Not built. Tests would no longer run the JVM that users have |

**What stands in the way of 25 minutes** is the start of JVMs: 1.7 to 2.4 core-seconds for a command, and about 3.5 for a Hadoop task with its child. 85% of a command's
classes already come from an archive. A task's do not, since its class path differs with each job.

## Wrong guesses

- **That four cores are enough for the outside check.** Its eight clients never rest, so the drills get a ninth of what there is: the first drill alone took 585 s.
- **That labs mostly wait.** They keep 2.2 to 3.7 of four cores busy, so there is little for the fillers until the end.

## Whole runs

| Commit | Cores | Minutes | Result |
|---|---|---|---|
| The code of 67d6e5a6, under Maven | 32 | 52 | Failed: two methods of `ApacheHadoopIT` |
| 6446fc09 | 32 | Stopped | A merge had left conflict markers in the launcher |
| 15fe071f | 32 | 42 | Failed: 37 of 6,938 tests, in five classes, none by a time limit. A fixture's part lacked the length that the store now compares (32), a count of ports lacked the exchange's (3), two classes shared a name, and a trial could not move its output between mounts, which the private `/tmp` showed |
| 7133a845 | 32 | 45 | Failed: 1 of 6,957 tests. `EnduranceIT` found that the exchange held the buffers of closed files |
| cab7cd58, [with less CPU time](less-cpu-time-a-test.md) | 26 | 34 | Failed: 9 of 7,124 tests, in seven classes, none by a time limit. Other work filled the six other cores |
| b231917a | 26 | 36 | Failed: 2 of 7,148 tests. A seed no longer showed its known bug, and a seeded run [did not refill one dataset](bugs/pruned-dataset-was-never-refilled.md). Other work filled the six other cores |
| 722c477b | 32 | 29 | Failed: 2 of 7,150 tests. `EnduranceIT` found the [log of phases](measuring-phases.md) growing with tiny jobs, and `SilentMachineTest` [waited in vain](unexplained-failures.md#a-silent-holders-map-was-not-made-again). Other work ran beside its last three minutes |
| e940d695 | 32 | 29 | Passed, on another machine |
| e683c6388 | 24 | 36 | Failed: 1 of 7,307 tests, since the lab quoted a new setting's `true`, and one check of style. The cores worked 44,848 s. Other work filled the eight other cores |
| eb8d847b0 | 32 | 33 | Passed: 7,323 tests, with nothing beside them. The cores worked 54,273 s, a fifth more than when 24 ran nearly the same tests. At 45,000 s they would need 23 minutes without ever idling |
| 812cd4a49 | 32 | 32 | All 7,323 tests passed. The cores worked 53,004 s |
| 812cd4a49, on another machine | 32 | 31 | Failed: 1 of 7,323 tests, by [a race in the model of power cuts](bugs/power-cut-model-replayed-threads-out-of-order.md). The cores worked 49,767 s |
| 18c79eccd | 24 | 37 | Failed: 1 of 7,379 tests. It expected a parameter at level 9 that a client now gives only from level 10, and now checks both levels. The cores worked 46,320 s. Other work filled the eight other cores |

With that mended, `EnduranceIT` failed on its count of threads when it ran beside a whole run. A driver had 209 after 300 jobs and 268 after 1,000, but also 255 after the first 100, so nothing leaked.
Two of Spark's pools start a thread for each removed broadcast, up to 100, and end it after a minute. A job now has one stage, so they are full only at about 100 jobs a minute, which is this test's pace.
The test thereby measured speed. It now holds all other threads to the same slack as before, and at the end waits for those pools to fall below that slack.
Our first version only held them to Spark's own bound, and a model that had not written it showed that stuck threads would then pass.
