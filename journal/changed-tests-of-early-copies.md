# Are the changed tests as strict as before?

Early copies, lasting prepared maps, epochs and a quicker test run changed some 60 existing tests and harnesses. A model that had written none of them read every difference from fabc0131 to b231917a, and commit fabc0131 itself.
It ran only what the tables say that it ran.

## Weaker, and restored

| Test | What had become weaker | Now |
|---|---|---|
| `SlicingTest`, damage in any slice | Its code had not changed. But a reduce now reads on while the next slice fits, so with ample memory all damage came to light before the reducer started. With `SegmentReader.finish` made empty, all 15 cases passed | It also reduces in 32 KiB, and fails on that change |
| `SecurityIT`, a stranger's connections | Since fabc0131 `Footprint.threads` leaves two of Spark's pools out. Only `EnduranceIT` got a check in its place | It counts all threads again |
| The handover's model, five sites become four | One round for two | Also two rounds with one attempt: safe, in 15.5 million states |

## Weaker, and left so

| Test | |
|---|---|
| The handover's model, with lost disks | One round for two, though with two attempts. Two rounds with one attempt filled the 3.5 GB after 42 million states, none of them wrong. So no exhaustive search has lost disks together with a lock from an earlier round |
| `HarmfulTaskTest`, a killed engine | Stale files must be gone once the machine has joined, and no longer once the engine has started. The executor now deletes them, as it finds out which to keep |
| `PackedPairsTest`, random forms | Its cases with ample memory no longer merge slice by slice. Those with less do, and so does the partition of six times the memory |
| `confine` | Most labs' coordinators use only the first compiler, and their engines compile without profiles. The `shipped` classes still run as users' do |
| `ModuleRulesIT` | `transport` may now use `protocol.evidence`, so that the federation's file can check its epochs. That package lies in `receipt`, as the two that it could use before do |

## As strict

| Test | |
|---|---|
| `EnduranceIT` (fabc0131) | The pooled threads must drain below the old slack, which a leak would not. The other threads keep their bound |
| `ReadAheadTest`, `BadMachineTest`, `MapOutputCacheTest`, `KeptMapsClusterTest`, `PreparedIT` | The rule changed, and the new assertions hold the new rule as tightly. Those that lost outputs by a restart now remove the disk or the list. `aDeadExecutorsFilesGo` names a file where it named a folder, and `ClusterEngineTest` still checks the folder |
| The register's and the simulation's harnesses | They count a quorum by the vote's epoch, and still allow one value for a name across epochs. No seed, limit or workload changed. Level 9 is now met only in the runs that upgrade |
| `PlantedBug.NO_BACKSTOP` | The same bug, at the changed call |
| `NightModel`, `WholeNight`, `FakeEngine`, `PaperNight` | The changed times feed only benchmarks. The modelled engine knows which machines are slow without measuring, so those rows are hopeful |
| `DoctoredDrillsTest`, `LocalRun`, `Rig`, `PaperSite`, `ConsoleIT`, `SealedNightIT`, `BankDeskTest`, `PeersTest` and the rest | Fixtures, moves and added assertions. The promise that the first leaves out has `DoctoredSealsTest` |
| `needs.txt`, `testing/run` | Its seconds are no limit. Most changed rows give a class less of the processor, and the seeds do not depend on the threads. The checks of style still fail the run |

## The search for wrong answers

The same model read the new caches and fast paths for errors that all sites would make alike, and found none. It then ran a lab of four sites with two workers each, early copies always on, and a night of 127 MiB in six stripes.
All six jobs had the generator's result.

| Between `prepare` and the result | Seen |
|---|---|
| Maps and segments corrupted in `prepare`; then a file added before the others, and one rewritten in place at the same length | Three disputes, and none in the next job. Reduces read early copies |
| An engine killed, a site cut off, and segments corrupted at a third | Five stripes taken over |
| A fifth of one site's prepared maps wrong, a tenth of another's damaged; then the first's engine and a worker of the second killed | All maps reused, and 54 disputes |
| That engine killed again | No dispute, so no voided map came back |

A job of 42 tiny files, some compressed, empty or without a last line feed, had the same result in one map as in 42.
Read-ahead of unhashed files, blobs from the driver and sealed files were only read, not tried.

One gap costs time only. If a job ends while an engine is down, that engine never hears which of its prepared maps lost a vote, and the next job votes them out again.

## Judged later

Another model, which had not written it, judged one more change. Before a seeded run demands that every site is ready, it refills their datasets, and it had left out the one that a pruning run adopts.
Seed 19 wiped stores while that dataset was still bound, so those sites rightly said `needs input`. The list now has that dataset, and is used for nothing else. The demand, the seeds and the faults are the same.
