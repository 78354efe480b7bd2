# Checking the fixes after the second release

Models that had not written the code tested `a76fefc3` from outside, and others then tried to break each group of fixes. Each bug has its file in [bugs/](bugs/README.md).

## What the fixes cost the main job

`testing/bench/run sweep --nights ordinary --assignments four-sites --runs 1`, three times in turn on 32 AMD EPYC cores with JDK 25, seeds 4701 and 4702. Every answer was right.
`df876b5b` has the fixes of the reader of lines, the engine, the stores and the protocol, but not the later ones of the clients and adapters, nor the mending of the testers' finds below.

| Seconds | `a76fefc3` | `df876b5b` |
|---|---|---|
| 16 GiB, no fault | 7.05, 6.98, 7.31 | 7.03, 6.82, 7.16 |
| 16 GiB, a site dark at its first statement | 11.3, 11.1, 11.1 | 12.0, 10.8, 11.0 |
| 256 MiB, no fault | 1.37, 1.33, 1.29 | 1.33, 1.30, 1.38 |

No cost in time shows. With a site dark, the core-seconds a GB were 11.2 to 11.8 before and 11.4 to 11.9 after. HDFS was not timed in this way.

`LARGE=128 SEED=4703 testing/bench/commands`, three times in turn, shows what a JVM for each task costs a Hadoop job. The other commands took about as long as before.

| Seconds | `a76fefc3` | `9703419e` |
|---|---|---|
| `hadoop`, 1 MiB | 5.96, 5.86, 6.07 | 7.74, 8.11, 8.38 |
| `hadoop`, 128 MiB | 10.56, 10.73, 10.64 | 11.95, 13.30, 12.74 |

## Checks from outside

| Commit | Check | Seeds | Verdict |
|---|---|---|---|
| `a76fefc3` | 1,727 recorded calls under kills, lost stores, HDFS's safe mode and a failing S3 | 920301, 920304, 920305 | No wrong download and no loss. Of 255 promises and clauses, 128 held, 17 were broken by single bugs, and 110 were not tested |
| `a76fefc3` | 51 settlements and queries under faults, on four, six and seven sites | | All right |
| `df876b5b` | The four generated nights, 200 MB each, with a site cut off, paused or killed, on local stores and on HDFS | 91101 to 91104, 91201 to 91204 | All right |
| `9703419e` | 532 jobs, 3,596 calls and 925 downloads on six and seven sites, with wipes, cuts and liars | 1090602, 1090701 | No wrong download and no loss. 99 promises and clauses held; 153 were not tested in these runs |
| `9703419e` | 346 commands, many killed or overlapping, on a failing S3 and HDFS | | All 46 results right |
| `d19b22b8` | The first 20 or so scripts of the known bugs | | All held but one, which could not set up at a load of over 300. We then stopped the run |

## What we learned

The first fix of a kind was seldom the last. Every group of fixes had holes, and most had made some sound work fail: a hard link made a store look like a backup,
a table with zeros between its fields was taken for UTF-16, and two equal jobs stopped each other's tasks. The authors' own tests had tried what must be refused, and hardly what must still run.

Each existing test that lost lines was read by a model that had not changed it. Three were found weaker:

- `UnreadFilesTest` and `JobsIT` had been given larger hidden files, since small ones had begun to pass. The rule and the small files are back.
- `SpreadGuessesScenarioTest` no longer pinned why the blind guess succeeds. That test is back, beside the one that is expected to fail.
- `StreamingShellTest` is as strict about dead stages, but six sound commands that ran are now expected to be refused, and two needed `|| return`.

One fix was undone: a site whose store looked like a copy had to hear every peer, which stopped a federation with one dark site. Its test went with it.
The mending of the testers' finds has not been tried by a further tester. Nor have the testers run the fixes of the queue, the tidying, HDFS's full folders, or slow uploads; only their authors did.

## The second wave

Three new testers found 16 bugs in `9703419e`: two that lose data, three wrong answers, and 11 others. Six more models then tried the fixes of those and of older bugs, and showed nine further bugs.
Seven of the nine came from the fixes, one of them a wrong answer. A further group of suspicions, about a killed Hadoop driver, was only read, and then shown by unit tests.

| Changed test | Verdict of a model that had not changed it |
|---|---|
| `TakeoverTimingScenarioTest` in `ab781a7b` | Weaker, for a deliberate slowdown and no fault. It now has a second bound, tied to the silence |
| `ShuffleServiceTest` in `063ad2e5` | No fault behind it. `UnreportedOutputTest` now kills in the moment that it avoids |
| Three rules of `Nemesis` | [One hid a bug](eased-rules-of-the-simulation.md). The other two are stricter again |
| `InvalidFilesTest` | An expected failure was turned round, since it contradicted P73. Sound |
| `OperatingIT`, `KeyProbeTest`, `ManifestCacheTest` | Weaker; tightened or restored since, without a second look |
| `OutputCustodyTest` | Weaker on purpose: an output at rest may cost 600 bytes of audits |
| `HdfsAnswersIT` | **Weaker still.** No lab has a DataNode that does not sync |
| `HeapScenarioTest`, the tenfold night | **Weaker still.** The limits are no longer tried in 1 GiB, and that night gets 16 GiB for 4 |

No tester has run the fixes of the Hadoop driver, of `get`, `refill` and audits, of takeovers, of the console or of shared locks, nor the mending of the nine.
A whole build beside eight other builds and labs drove the load over 400, and two of the testers got little done.
