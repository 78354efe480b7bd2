# Are the changed tests as strict as before?

The seeded partitioner, the Java tracer, the call-off of a change of sites and several mended wrong results changed or deleted some 60 existing tests and harnesses.
A model that had written none of them read every difference from e940d695 to eb6bd26a. It ran only what this page says that it ran.

## Weaker, and restored

| Test | What had become weaker | Now |
|---|---|---|
| `HandoverChaosTest` | Two new draws gave every seed another run, and a third of the runs had withdrawals in place of the former workload | The former seeds draw as they did, and a third as many again have withdrawals. All pass |
| `SecurityIT.secretsAreOnlyWhereTheyMustBe` | Any line of the engine's properties could name the keys' folder | Only `keys.file` may, which an executor needs to try them |

## Eased with cause

| Test | |
|---|---|
| `KeyFieldsTest`, `PlanningInTheClientTest`, `DeliveriesTest` | Each was expected to fail, and wanted an answer: Hadoop's order, a plan, `IN`. Each now wants a refusal or `UNKNOWN`, and checks that tightly. A file that is really late can now be `UNKNOWN` too |
| `HdfsAnswersIT` | A refill during an append had to succeed, and must now name the open file. No open file counts as a copy any more. The known issue about an idle appender has grown by that |
| `SettlementTest`, one full reduce | It passes only with a seed, which a job of its eight partitions would not get. `KeptLayoutsTest` shows who does |
| `WritebackTest`, `HashedBlocksTest`, a case of `SiteFilesTest` | Deleted with the wait that they tested. `SyncingDataNodesTest` has both cases that were expected to fail, and they pass |
| `SealWatchTest`, a file during a change | It wanted one site's word to keep a file. The new rule keeps that state from arising, which `BoundPlansTest`, `ChangingRunTest` and `plan.pml` test |
| The simulation's `Client` | Once the level has risen it signs removals with moments, as every real client does. `OldRequestScenarioTest` holds that the others are refused |
| `ChangingRunTest` | New, and cut from 20 seeds to 8 for time. The other twelve were run once more, and pass |

## As strict

| Test | |
|---|---|
| `SilentMachineTest` | It waits until every thread has stopped, and asserts what it did. That removes a real race from the test. Nothing shows that this race caused its one failure, which 100 tries did not repeat |
| `HandoverTest`, `ChangeOfSitesScenarioTest`, `Operators`, `Oracle`, `handover.pml` | A plan is bound twice, so they count one more name. No limit or timing changed, and the model keeps its cases and planted bugs |
| `RebuildScenarioTest`, `OldRequestScenarioTest` | What still fails stays, expected to fail, under other names. What passes is checked for more kinds of request |
| `UpkeepIT` | A refill now carries the file. The former assertions are made on a changed one |
| `OtherProcessorTest`, `OrphanTest`, `IsolationTest`, `SiteConfigurationTest`, `BankDeskTest` | The same cases against the new code. `IsolationTest` counts more processes against the same bound |
| The outside check's judges | A run without `--changes` must still hold every promise that it had to. Copies count only at the sites of the time |
| `WholeNight`, `FakeEngine`, `FakeSite`, `Rig`, `BatchingTest`, `LateHolderTest`, `SealedNightIT`, `ChangeOfSitesIT` and the rest | Fixtures, moved calls and added cases |

## The rows that left the first table of known issues

| Row | Verdict |
|---|---|
| An executor that reads only the keys | Mended |
| A sealed file during a change of sites | Mended for clients of this release. One of level 9 asks for no plan |
| Duplicates of removed nights | Mended. Two remainders stood only in the guide, and now have a row |
| A plan without bubblewrap; streaming keys; unsynced HDFS; the console's `after_close` | The wrong result has become a refusal, or `unknown`. The user must act, and the changelog says how. HDFS keeps a narrower row |
| Requests that never expire | Removals and corrections are mended. For other jobs and datasets nothing changed: that half only moved to the second table |
| A former removal; a repeated job's correction; the site's sockets | Narrowed, and still listed |

The row about one full reduce left the last table, though three ways remain. They have a row again.

## The search for wrong answers

Each of the first two came of two changes that were right alone.

| Found | Shown by | Now |
|---|---|---|
| A repeat of a prepared night has another seed, so after a rebuild a site took it for another job, and set its correction aside | `RebuildScenarioTest.itAlsoComesBackIfTheRepeatHasAnotherSeed` | The seed is no part of a job's identity |
| A job that calls `allowOnly` refused the client's new list of incidental parameters | `DestructiveRequestTest.aJobThatRefusesUnknownParametersTakesThatList` | It allows both parameters that a client adds |
| `submit --from` under a new ID took a dataset of that name and folder as it was, whatever had arrived since | Reading, and now a late file in `PreparedIT` | It adopts again unless the job is bound |

These were only read:

- The seed is a parameter, so it is in every kept map's key and in the bound specification. Earlier jobs bring their own jar. No call that a bank's role may make shows a layout.
- This release's settlement uses new parts of `api`, so it fails at a site of level 9. The guide to upgrading now says that clients come last.
- A joined map runs only once its further files have digests, and is kept under all of them. Windows of ranges and one-way reports only delay or speed up what is voted on. The sized loops and the parser compute what the former did.
- A keeper that throws notes that before its thread ends, and only then does Linux kill the sandbox. No result counts without the keeper's verdict. The task is then one that a signal ended, as with the Perl.
- Decisions are opened by their votes alone, so those of e940d695 with a change of sites or a close still open. But a site that is frozen in the first attempt of a change would thaw with this build, since its plan was bound only once. A change must end before that upgrade.
- A refill now carries a bound dataset's adopted files back into their folder. If that serves the next night too, and one site still has them, they come back beside the new files. An adoption still takes 2f+1 sites that agree.
