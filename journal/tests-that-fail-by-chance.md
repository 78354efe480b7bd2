# Tests that fail by chance

[One such test](bugs/power-cut-model-replayed-threads-out-of-order.md) had failed a whole run after two had passed. A model that wrote none of the code below looked for the next one,
judged the changed tests up to 18c79eccd, and asked of each new cache and queue what bounds it.

## The hunt

It read the tests that were added or changed since e940d695, other than the simulation's. It picked the earlier ones, back to e1d4f033, by a search for threads, processes, clocks and sockets, and only ran those.

| How | What | Failures |
|---|---|---|
| A new JVM each time, 3.5 to 4 on a core | 130 runs of 37 classes, the power cuts' among them | None |
| Again and again in one JVM for 40 s, three on a core | 53 classes, 1 to 4,900 rounds each | None |
| The same for 50 s, on the code since 812cd4a49 | 14 classes, 1 to 264 rounds each | None |
| Labs on two or three cores | `SealedNightIT` and `UpkeepIT`, and the new parts of `ChangeOfSitesIT` and `PreparedIT`, once or twice each | None |
| Two such classes on one core | `SilentMachineTest`, `LiveSiteTest`, `KeyProbeTest`, and the new part of `KeptMapsEngineTest`, twice each | None |
| One lab, on three cores and then on two | 177 races of `twoMachinesOfABankDeliverTheSameFileAtOnce` | None |
| Fresh seeds | 36 rounds of `PlannerPropertiesTest`, about 120,000 seeds, and 16 of `OverloadDrillTest`. Of those, 8 and 6 ran on 18c79eccd, and the others on a merge of its planner's changes half an hour before. The other properties had 1 to 1,000 rounds | None |

A warm JVM is the cheap way: a round of a small class then takes milliseconds, where a start takes two seconds. But a class that waits for timers or makes keys gets under ten rounds either way.
For those, and for the labs, these runs exclude only frequent failures.

Reading found two that running had not. In each, the answer of the fourth site had to come within the client's grace of 0.3 s.

- `NewerApiTest` showed the new level at only two sites. Its client now waits for all four.
- `SealedNightIT` waited until `deliveries` no longer said that site b lacks a file, which is also so if b answers late. It now waits for the file.

An outside check with another seed found a third: the judge did not know the seed that a client gives a settlement of 100 partitions, which `OutsideCheckIT` draws on some hosts.

**The properties draw fresh seeds in every run**, about 3,500 for the planner alone, so a rare bug can fail any run. We left that. A fixed seed would hide such a bug, and [one has been found so](changed-tests-of-the-exchange.md).
After a change of the planner, run `PlannerPropertiesTest` and `OverloadDrillTest` twenty times.

The longest class with reserved cores takes 709 s of its 2,700, and the longest filler 1,230 of 4,200. The limits of single commands were not measured again: [the thinnest known](cores-for-each-test.md#why-apachehadoopit-failed) are `ApacheHadoopIT`'s.

## Changed tests

| Test | Verdict |
|---|---|
| `SocketBarrierTest`, which skipped without Landlock 9 | **Weaker, and replaced.** It asked the product whether to skip, so a barrier that wrongly gave up passed. It now asks the kernel, skips nowhere, and also wants the keeper's own refusal, which Landlock had masked. It passed with Landlock and with that call filtered out, and failed with either defence removed. A second model judged it |
| The power cuts' `CallOrder` | As strict. It moves a rename only ahead of a call that proves it, and no sync proves one. The store syncs every folder above a file after its move, so a replaced folder loses nothing |
| The lab's `SiteFile` | The lab was wrong, and its test is unchanged |
| `ChangeDrill`, whose operators refill a site that holds a change up | As strict on loss: the same copies are counted after each change, and a failed change still breaks the verdict. It no longer shows that a change ends without an operator, which the guide does not promise. That refill's own exit code is not judged |
| `OneScanTest` | As strict. It names the exact reads, and now also that the doubted machine served nothing |
| `BanksLevelTest` | The rule changed. Eleven cases over TLS replace four of a predicate. That other calls of an old client pass is no longer asserted here |
| `LineScannerTest` | One assertion went with its method. `ReportParserTest` compares the loop that replaces it |
| `FakeEngine`, which gives slow machines no last maps | Only the model of a bad night has slow machines, so no other history changes |
| `Members`, in the outside check | The check was wrong: once a drill had added banks, its forged file was refused whole. Each member that has no folders still boasts |
| The outside check's `Receipt` | It passes over a seed only in a settlement that asked for 100 partitions or more. Every parameter that was asked for must still match, and so must the result |
| `PreparationTest`, `ReportParserTest`, `SealedNightIT`, `SealedDrill`, `FakeSite`, `ExampleJob` | Cases were added, and none was lost |

## Bounds

None lacked one, among those added since e940d695.

| State | Bound |
|---|---|
| `FrameCache`, `HeldFiles` | Bytes, as a share of the heap. The spare buffers are one pair for each thread that compresses |
| The seals that a coordinator hands to its engine | The same cache at both ends. Each stands only for a file with its time and length |
| `EarlyListings`, the roots just prepared, `RunningPreparations` | 8, 8 and 2 entries. The first two also expire |
| `SyncingDataNodes`, the holders of erasure-coded cells | One entry for each DataNode, which expires |
| `ClosedPayments` | 10 MB for each bank, and a reference to each of its closes and each removal. It grows as the register's names do |
| The keeper's names, findings and shared objects | 64 MiB, 100 of a kind, and 131,072. Its tables of threads go with them |
| The keeper's copies of files | They outlast a task, and we first took them for a leak. But a sandbox that has changed a file runs no further task |
| Promised batches, `NextSource` | One for each core, and one file for each reader |
| A delivery that has lost a race | Ten rounds |

No new time limit counts as proof of loss. A promised batch that lapses only goes to another machine, and a site that does not answer about a plan counts as not denying it.
The new fast paths that all sites share are the parser's. Its properties compare it with the plain parser, and passed 20 to 240 rounds each on JDK 25, with the widest vectors and with AVX2.
