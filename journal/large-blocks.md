# A shuffle of large blocks

Date: 2027-01-08
Status: Stands. The target's figures come from the real planner with a Spark that only counts. No disk has been timed with them.
Problem: At the target a site wrote 2.7 billion blocks, three quarters of them empty, and fetched blocks of 15 KB. Small blocks had reached 16% of a disk's speed.
Options: Spark's push-based shuffle; Celeborn; one Spark task for all of a machine's cores; runs that leave their output to one writer.
Result: The last. A site writes 40 million blocks of 251 KB, with a heap of 32 GiB in place of 48.

## The options

A block is what one file holds for one slice of one partition. A site's 2,001 partitions need 16 slices each, so blocks of 200 KB need files of 6.4 GB, gathered in memory or by a second pass.
Only the last option was built. The first two are judged from their sources and documents.

| Option | For | Against |
|---|---|---|
| Push-based shuffle | Part of Spark. Merges a partition into one file | Only on YARN with a shuffle service, so neither embedded nor standalone. Each map still writes its own file, which is read and written again: 40 GB more each way on every machine. It needs a serializer whose records can be moved, and ours hands over streams |
| Celeborn | One pass, and files of a whole partition | Masters and workers for every provider to run, and a client for each version of Spark. Without its second copy, one lost worker loses part of every map. A damaged byte would no longer point to one machine |
| A Spark task of 16 cores | One run, one file | Its cores idle at the end of every run, and tasks of one core starve it. The embedded engine has no resource profiles |
| Merge a machine's files afterwards | Any heap | A second pass |
| **Runs leave their output to a later one** | Spark's scheduling, retries and files stay as they are | A quarter of the heap. A writer that fails costs up to 75 maps, not 3. Machines of one core gain nothing |

The driver decides who writes, since it alone knows which runs Spark has replaced. So the rule is in the planner, where `PlannerPropertiesTest` tries it under random faults. A snapshot names
the writer of each output. A damaged segment still costs only the maps of the run that computed it.

[Empty blocks were kept](slices.md) because Spark would hold a bitmap for each of 42,000 files. With 1,245 files that no longer matters. Each block already named its partition's next, so the reader still misses none.
A partition's first block is written even if it is empty, as the start of that chain. That happens only if a whole file has nothing for the partition.

## At the target

`TargetShapeTest`: 90,000 maps, three stripes of 667 partitions, 249 machines of 16 cores, all maps equally fast. It makes one stage of 42,000 runs. The slices are [worked out](slices.md), not measured.

| Heap | Slices | Blocks written | Mean block |
|---|---|---|---|
| 48 GB, before | 8 of 32 | 2,700 million | 15 KB |
| 48 GiB | 8 | 40 million | 251 KB |
| 32 GiB | 16 | 40 million; 53 with a takeover | 251 KB |
| 24 GiB | 16 | 56 million | 179 KB |

Every run still writes Spark's index, 172 MB on a machine. Only the writers' are read, which are five there.

## In a real engine

An embedded engine of four cores runs the maps of three stripes of 667 partitions, for a job that counts lines. Two jobs each, old and new not in turn, on a host with a load of 50 to 140. So trust the counts more than the times.

| 68 maps of 22 MB, heap of 1 GiB | Files | Blocks | Mean block |
|---|---|---|---|
| Before | 34, 34 | 68,034 | 11 KB |
| After | 5, 9 | 10,005 and 18,009 | 76 and 42 KB |

Runs share a file only within a stage. The likely cause of the nine files is that slow batches were withdrawn on that busy host.

| 90,154 maps of 4 KB; core-seconds by thread | Before | After | What changed |
|---|---|---|---|
| The driver's handling of reports | 5.9, 6.5 | 3.7, 2.7 | Maps that end within 20 ms share a message |
| The control socket | 3.0, 3.2 | 0.8, 0.9 | The same: it is flushed less often |
| Opening files | 12.0, 12.1 | 0.5, under 0.3 | A batch keeps its file's first chunk, which every split looks at |
| The maps | 51.6, 58.6 | 27.6, 33.2 | Both |
| Blocks | 212,106 and 732,366 | 56,028 and 16,008 | Shared files. By themselves they left the first three rows as they were |

**A wrong guess:** we expected the driver to be the cost of tiny maps. It was a tenth. Of what the maps have left, 38% is the kernel judging the same file's head again for each split.
The driver still keeps, and the socket still carries, one attempt for each map and stripe, at about 15 µs together.
