# What users have, checked from outside

## The problem

The exchange had replaced Spark's shuffle, and only 34 of the 166 reproductions of earlier bugs had run since. `submit --from`, `--delivered` and `--trust-jar` had been tried only by their authors.
A model that wrote none of the code ran the reproductions, upgraded three real releases, and followed the documents as a new user and a new operator.

The reproductions are scripts outside this repository. Each starts real processes, and says that its bug shows, that it holds, or that it could not set its case up. The last is no pass.
All ran on JDK 17, on an overloaded host, so no time here is a measurement. Labs had the test runner's options for the compilers, and up to 29 scripts shared one lab.

## The reproductions

| Commit | Scripts | Hold | Show a fault | No verdict |
|---|---|---|---|---|
| `812cd4a49` | 135 | 127 | 2 | 6 |
| `18c79eccd` | 28 | 27 | 1 | 0 |
| `18c79eccd`, copies of the three that assume Spark's shuffle | 3 | 3 | 0 | 0 |

| Script | What happened | An adapted copy, which a second model judged as strict |
|---|---|---|
| `map-numbers`, `hadoop-differences` | They show a fault: [a driver finds no output](#a-driver-that-lists-its-output-on-the-local-file-system) | Holds, when the driver reads through the output's own file system |
| `viewfs-binds-a-short-file` | Not set up: a file that is open on HDFS is now refused | Holds. It is refused through `viewfs://` too, and the name stays free |
| `cancel-leaves-processes` | Not set up since tasks have a sandbox | Holds. It finds the processes by their argument |
| `swapped-file-hdfs`, `liar-fills-the-heap`, `slice-sample-fails-map` | Not set up, as already at `a76fefc3`: the first for the sandbox, the others since they call classes that are gone | None |
| `tidying-exhausts-the-heap` | It took 29 minutes, where 20 are allowed, so it has no verdict. Its coordinator lived | None |
| `changed-file-freezes-coordinators` | It showed its fault in one run of two: beside a stalled job of 640,064 tasks, `cancel` exited 4 since three sites did not answer. In the run that held, each coordinator had a fifth of a core, and was busy in four of four stack dumps, two of them in `Diagnosis.missingVotes`, which walks all open tasks for each view | None |

Four hard cases ran at `812cd4a49` too:

| Case | Outcome |
|---|---|
| A transfer broken off into a zero-filled file | Refused |
| DataNodes silent for 25 s | The night ends, and no site calls its input changed or missing |
| The wall clock steps forward | **It still ends both executors**, in two runs of two: [see below](#the-clock) |
| A prepared night after a fault | Right. An engine that was killed at once after `prepare` reused 0 of 294 maps, as the guide allows, and the night took 6.1 times as long. Withheld votes cost 7.7 times. These are single runs on a starved host, over a night of 1.5 s |

## Upgrades

Each release was built from its commit. It stored uploaded, adopted, derived and removed datasets and one from a job. It ran settlements, a correction, a sort, a word count, a jar, a streaming and a Hadoop job, and from `a76fefc3` on statements and a query. One job failed, one was cancelled, and one output was removed.
All sites then stopped, and started as `812cd4a49`. The check verified the old downloads, fetched each result again and compared the bytes, repeated each command, ran each job under a new ID, and corrected the old correction.
With local stores, one site then lost both disks and was refilled, and each old part had to have two copies again.

| From | Outcome |
|---|---|
| `e1d4f033`, local stores | All 162 checks hold. The check's own count of copies was wrong at first, and was repeated on the stopped stores |
| `e1d4f033`, HDFS, in a lab | All 151 hold |
| `21b7c9c4` | All 136 hold. Its Hadoop job was fetched and not repeated, as the changelog says |
| `a76fefc3` | 156 of 162 hold. The repeat of its Hadoop command exits 3, though the guide said that the same client can repeat it; the guide now says otherwise, and `get` works. Two commands, at idle priority on a full host, exited 4, and three checks depended on one of them. Repeated on the same stores, with `18c79eccd`, those five hold |

## The archive and the README

The archive of `8de30ee3c`, unpacked by the user `nobody` outside any checkout, founded four sites by the operator's guide. Its settlement equalled the generator's answer.

In a fresh clone of `b68ed59ab`, the demo and "A first job" ran as written. So did "A night", but for its last command: `get` refused the folder `result`, which the first job had filled.

## A new operator

On those four sites, by the guide on changing them:

- Three operators approved a change while a job was open, and a new job waited. Two withdrew, the change was called off, and the job ran. The third's approval stayed in `sites`, which the guide now says.
- One site was stopped for good, and replaced. One operator's copy of the newcomer's key had CRLF. `refill` carried an upload, adopted files and a sealed file, and the newcomer certified the right settlement.
- An old receipt with the departed site's signature verified under both files. A new one was rejected under the old file, with the advice to get the new. An idle client and a bank followed by themselves, and the bank closed a night that it had begun before.

## A new user

68 commands at `812cd4a49`, about half of them meant to be refused. No answer was wrong.

- `submit --from` settled files with CRLF, a byte order mark, no last line feed, spaces and umlauts in their names, and gzip, bzip2 and xz under any suffix. A late file, another folder or another dataset exits 3.
- `submit --delivered` refused an open night, went without a bank, and settled with a site cut off.
- Without bubblewrap, or with a broken one, `submit`, `prepare` and `try` refused a jar and named `--trust-jar`. With that option the job had the same identity as from a machine with a sandbox.
- Streaming jobs were right with a bit flipped in a map, one in a reduce, and a site killed. A script with CRLF or a byte order mark fails its job, and shows the shell's words.

Left as they are:

- `submit --from --supersedes` of an unknown job exits 2 after it has bound the dataset. The guide now says so.
- `submit --delivered` of a night without files names the store's folder `quorate-deliveries/NIGHT`, not the night.
- `site approve --add` of a present member, with `--retire`, says that three sites are too few, and not that the site is a member.

## The repeat on the last fix

At `783adc5db`, on six cores that nothing else was given:

| Check | Outcome |
|---|---|
| The archive, as `nobody` outside the checkout | The settlement verifies, and equals the generator's answer |
| `./quorate demo` in a fresh clone | Both results are right |
| The upgrade from `e1d4f033`, with local stores | All 162 checks hold |
| 24 reproductions, most on listing, preparing, parsing and stripes | All hold. One is `changed-file-freezes-coordinators`, which has so held in two runs of three |
| `tidying-exhausts-the-heap` | It holds, within its time |

So each of the 166 scripts ran on one of these three commits. 156 held as they are, one of them only in two runs of three. Seven held only as adapted copies, and three could not be set up.

That commit changes `DestructiveRequestTest.aJobNamesItsIncidentalParametersAndItsRepeatStillMatches`. Judged by reading, it is stricter: level 10 must have exactly that list and level 9 none, as the client now intends, and the repeat must match at both.

## A driver that lists its output on the local file system

The driver of two scripts writes to the default file system, and lists its parts through `FileSystem.getLocal`. Hadoop's local runner finds them, and so did `e1d4f033`, whose guide allowed it.
With [the private root](a-drivers-private-root.md) it finds none, prints nothing and exits 0. The certified output is right, and appears when the driver ends. A cluster would do the same, but this is a change for users, and no mere fault of the scripts.

The advised `-fs file:///` reaches only a driver that parses Hadoop's generic options. This one took the two words for its own arguments, and a `core-site.xml` in its jar changed nothing. Such a driver needs one line of code.
Refusing the listing was considered, and not built: a driver for a cluster may list that local folder to clear it before a download. The guide now says all this.

## The clock

[The fix](slots-and-one-queue.md#the-clock) had never met a stepped clock. The first guess was that it did not work. The logs showed another cause: Spark's standalone master, which is the provider's, also reads the wall clock, and dropped both workers.
With its `spark.worker.timeout` at a day, no executor ended in eight steps of three minutes. Even without that, all 192 prepared maps were reused from the disk, and the answer was right. The cluster's guide now names the setting.
