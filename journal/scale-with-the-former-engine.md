# Scale, with the former engine

Status: Superseded by [docs/scale.md](../docs/scale.md). This was that page until Spark's stages had run on many machines.

The target is a night of 60 TB: 90,000 maps and 4,000 partitions on four sites of 250 machines, certified in 15 minutes
without faults and in 30 when a site fails at the worst moment. **That night has not been run.** This page has the parts of it
that were, and a simulation of the whole. [journal/scale.md](scale.md) and [many-machines.md](many-machines.md) tell what broke on the way.

Unless a section says otherwise, figures are from single runs on a 32-core Xeon that other work kept overloaded, with JDK 17.
**Figures that name no later commit were taken with Quorate's own scheduler and shuffle, which [Spark's have since replaced](spark-stages.md).**

## Measured: the target's number of tasks, on one host

    testing/scripts/scale-one-host        # about five minutes

Four sites of real processes, with the embedded engine on 4 cores, 80 ms and 200 Mbit/s between them, and coordinators limited to a
1 GB heap. The settlement job runs on 369 MB, in ever smaller splits, with 4,000 partitions. Every result equalled the generator's.

| Maps | Seconds | An active coordinator's CPU for each task | Bytes on all links for each task | Sites that ran |
|---|---|---|---|---|
| 371 (cold JVMs) | 10.8 | 1,041 us | 403 | 2 |
| 5,655 | 5.6 | 270 us | 392 | 2 |
| 22,553 | 6.6 | 75 us | 389 | 2 |
| 90,154 | 11.1 | 51 us | 416 | 2 |
| 88,901, each a file of its own (adopted in 27 s) | 12.5 | 36 us | 416 | 2 |

| With 90,154 maps | |
|---|---|
| A coordinator's live heap just before the job ends, and after | 100 MB and 31 MB: 0.7 KB a task, so nothing for each of the 360 million pairs of map and partition. Peak resident memory in all runs: 635 MB |
| A coordinator is killed at 74,108 maps and started again | Its votes had settled 2,000 more maps 8.0 s after the kill. It was silent for over 4 s, so a standby started too |
| One site corrupts 1.1% of its maps | 994 disputes, 994 maps at the standby, no takeover; 20.5 s |
| An active site is cut off at its last map | 21.2 s |
| One reducer takes all the segments | 8.7 s. The engine had at most 227 files open, 149 of them jars |

A split of 4 KB has 27 lines, so under 1% of the 360 million segments have any bytes. These runs test the bookkeeping, not the shuffle.

## Measured: one task of the target's size

    testing/scripts/task-costs [SEGMENTS]

The kernel alone on one core, with the 1 GiB that the engine gives a task that has 4 GB; three runs each.

| Task | Input | Core-seconds | Scaled to the target |
|---|---|---|---|
| A map, on a real file of the 60 TB night: dropped from the page cache, hashed, output written | 661 MB, giving 186 MB | 2.6 to 3.4; 3.6 to 4.8 in the next row's sitting | 3.1 s |
| A whole partition: 90,000 segments of 46 KB, read from the disk; its spills are synced and dropped from the page cache before the merge | 4.18 GB | 39, 41, 53; with the disk's time 41, 43, 55 | 49 s for 5 GB |
| Part of one, from memory, with spills in the page cache | 25,000 segments, 1.16 GB | 6.4 to 6.6 | 28 s for 5 GB |
| All 250 subtotals | 235 MB | 2.3 to 2.4 | 0.25 s each for 26 MB, which is 16 times the 1.6 MB that a reduce gave |
| The last reduce | 1.5 MB | 0.03 to 0.05 | the same |

The whole partition was run at `d5a5cbe` on an AMD EPYC, beside another benchmark. It costs 1.7 times as much for each byte as the part: it
pays for the file system, all but its last records are spilled and merged a second time, and the host was slower. These were not told apart.
Both rows are from before the sort in slices, which took a fifth off a reduce of 25,000 segments. Such a reduce [no longer spills](slices.md).

## Measured: 8, 50 and 250 machines a site

The summary, the chart and the projection are in [the journal](measurements-before-the-release.md#at-scale); the raw lines are in [the results](../testing/bench/results).

All at commit 5343366, on virtual machines (AMD EPYC) with 4 GiB for each core. Each site has its own Spark cluster and HDFS, with two copies of each
block; a head that runs no tasks (2 cores, and 8 in the largest run); and workers of **one core**, each of which generated 2 GB. That is more than a worker's page
cache holds, but most of the shuffle stays in it. Between sites lie 80 ms and 200 Mbit/s, and the client sits at site d. The machines' traffic goes through tunnels
that use their cores, and their speeds differ by up to a factor of two. That network forgets a path after half a minute, so TCP's keep-alive was set to 15 s.

Each row is one run, timed from the client's start to the receipt; no run is left out. **Every result equalled the generator's.** "A core" counts one site's
workers. "Links" is the TCP payload between the heads, by their kernels' count, as a share of one site's intermediate bytes.
*Small* splits are 5.6 MB, with 4,000 partitions. *Large* ones are 128 MiB, with 2.5 partitions for each core.

| 4 x 250: 505 GB a site | Splits | Seconds | MB/s a core | Tasks at a, b, c, d | Takeover | Links |
|---|---|---|---|---|---|---|
| No fault, the first job | small | 55.3 | 36.7 | 95656, 95656, 0, 0 | no | 0.028% |
| No fault | small | 42.9 | 47.3 | 95656, 95656, 91405, 0 | **yes** | 0.034% |
| No fault, under a profiler | small | 37.5 | 54.1 | 95656, 95656, 91405, 0 | **yes** | 0.034% |
| Three machines each at a and b corrupt every task | small | 39.8 | 50.9 | 95809, 95826, 343, 49 | no | 0.028% |
| b is cut off, a quarter into its reduces | small | 73.0 | 27.8 | 95656, 92398, 95656, 0 | yes | 0.035% |
| No fault, four runs; the last under a profiler | large | 26.1, 24.4, 23.6, 23.3 | 77.8 to 87.0 | 4474, 4474, 0, 0 | no | 0.003% |

Small splits make 91,405 maps, so 366 million segments of about 390 bytes. Large ones make 3,812 maps and 623 partitions, so blocks of 60 KB.
The corrupt machines caused 274 disputes, and exactly those six were put in quarantine. A coordinator's resident memory peaked at 600 MB and an engine's at
1.6 GB; a head kept about one core busy. Starting everything and generating 2 TB took 136 s, and adopting it 42 s. No worker of a had a connection to another site at the end.

**The two takeovers without a fault are a miss.** They cost a third site's work, and no time. The two sites' votes on one map lay over 8 s
apart. Since then a standby no longer judges a site that keeps pace by one late map.
In [a model](../site/engine/src/test/java/io/quorate/engine/plan/MapOrderTest.java) of Spark's scheduling, equal sites still vote on a map up to 9.5 s apart. With machines that
differ up to fourfold that is 10.5 s, where a standby allows 24 s, and the number of agreed maps lags by 2.2 s, where it allows 8 s. This **has not run on 250 machines**.

| 4 x 50: 99 GB a site | Splits | Seconds | MB/s a core | Tasks at a, b, c, d | Takeover | Links |
|---|---|---|---|---|---|---|
| No fault, the first job | small | 46.9 | 43.3 | 22290, 22290, 0, 0 | no | 0.036% |
| No fault, two runs | large | 23.9, 21.7 | 84.7, 93.3 | 897, 897, 0, 0 | no | 0.008% |
| A machine of a at a quarter of its speed, and a disk of b at 20 MiB/s | large | 33.3 | 60.8 | 897, 897, 0, 0 | at the very end | 0.008% |
| Two machines each at a and b corrupt every task | small | 41.6 | 48.7 | 22413, 22347, 182, 6 | no | 0.037% |
| A machine of a is destroyed, a quarter into the reduces | small | 48.1 | 42.1 | 22645, 22290, 16291, 0 | yes | 0.042% |
| b is cut off at that point; a still lacks its machine | small | 69.3 | 29.3 | 22290, 19020, 22290, 0 | yes | 0.051% |

The slow machine cost its site under 3 s. At the site with the slow disk the last task, which stores the result, took 9 s. The destroyed machine cost 10 s,
six of them to notice. That is more than the allowance of so short a job, so a standby started, though a finished first.

| 4 x 8: 14 GB a site | Splits | Seconds | MB/s a core | Tasks at a, b, c, d | Takeover | Links |
|---|---|---|---|---|---|---|
| No fault, the first job | small | 50.3 | 40.3 | 6821, 6821, 0, 0 | no | 0.099% |
| No fault, three runs | large | 16.2, 14.9, 14.4 | 125 to 141 | 144, 144, 0, 0 | no | 0.038% |
| One machine each at a and b corrupts every task | large | 17.9 | 113.5 | 150, 154, 16, 1 | no | 0.040% |
| b is cut off, a quarter into its reduces | large | 30.0 | 67.7 | 144, 130, 144, 0 | yes | 0.012% |

The slow machine, the slow disk and the destroyed machine were run at this size only earlier, at commit 7c462c1, with 7.45 GB that fitted the page cache:
17.5 s for the first two and 23.0 s for the third, against 21.1 and 17.0 s without faults and 29.4 s with a site cut off. The links then carried 0.15%, nearly all
of it the result's copy to a third site, which is now compressed.

### Repeating it

Pack [a bundle](../docs/internals/separate-machines.md) with `--inject-faults --set engine.heap=4G`, copy it and `scripts/` to every machine, and `found` it. With W workers a site,
SIZE is W times 1950M.

| Where | Command |
|---|---|
| Every host | `testing/scripts/scale-host bundle hosts.txt HOST up SIZE` |
| A host, for each one of its site that did not start | `bundle/host generate HOST --size SIZE --instead-of OTHER` |
| The client | `bundle/host adopt night --size SIZE --expected expected.csv` |
| The client | `testing/scripts/scale-job bundle ID night expected.csv W --split-size 5500K --partitions 4000 --prefer a,b,c >> jobs.txt` |
| Before that, on a machine that is to corrupt | `bundle/host corrupt HOST --at map --rate 1 --job ID`, and the same `--at reduce` |
| Or on the head that is to be cut off | `testing/scripts/scale-host bundle hosts.txt HEAD await ID LEFT`, which returns when LEFT of the first reduces are not agreed, then `cut`. That drops all that the head sends to other sites, until `join` |
| Anywhere, with each head's `links.samples` from its logs | `testing/scripts/scale-links jobs.txt */links.samples` |

## Measured: a sixteenth of the target's machines, at the pace of their disks

With 13 GB and a disk of 60 MiB/s for each core, a night takes 282 to 295 s, 505 to 514 s with a site cut off late, and 568 to 628 s with garbage in the last round.
[target-shaped.md](../docs/internals/target-shaped.md) has the recipe and the figures.

## Simulated: the whole night

    testing/scripts/simulate-night                        # all nights: about 12 minutes on four cores, and 10 GB
    testing/scripts/simulate-night "4 sites" "No fault"   # some

**The projection is 5 minutes without faults, and 10 with a site dark at the worst moment.** The coordinators are the real `protocol` code, and the
[simulation's](../docs/internals/simulation.md) oracle checks every step. The engines are [a model](../core/protocol/src/test/java/io/quorate/protocol/simulation/NightModel.java), whose constants
are one table at its top: change them there, and run the script again. A task takes the longer of its core's time and its disk's. Each scan reads all the input, and the shuffle is written once and read once.

| Constant | Value | Source |
|---|---|---|
| A site | 250 machines of 16 cores and a disk of 1 GB/s; 80 ms to its peers | The target |
| A map | 667 MB in, 222 MB out | The target |
| The share of its disk's speed that a map reaches | 100% | **Measured** for reading, on one-core workers with 13 GB each and disks capped at 60 MiB/s. That cap counts writes apart. That a disk keeps its speed when it also writes is **assumed** |
| The same for a reduce | 80% | **Assumed**, for [blocks of 251 KB](large-blocks.md). **The measured reduces were slower**: 40 to 45% with large blocks and 16% with small ones, on cores that also ran the network's tunnels. At 16%, the night without faults would take about 150 s longer |
| The shuffle's size on the disk | 72% | **Measured**, with LZ4 |
| A core's time for a map, and for a reduce of 5 GB | 3.4 s and 31 s | **Measured** on the kernel alone, 3.1 s and 28 to 29 s, plus about a tenth for LZ4 |
| A scan that keeps no line, as a share of a map's core time | 19% | **Measured** on a prototype. It has no effect, since a map's disk takes 11 to 13 s |
| Tasks differ by | 10% either way | **Assumed** |

Also **assumed**: that 16 cores do 16 times as much as one; that the network inside a site never limits; that Spark and HDFS cost nothing; that partitions and stripes are equal, which they are
not at a quarter-end; and that the engines are warm. A cold site was measured to need 10 to 20 s before it read at full speed.

These are the main nights, at commit 7545011. The first way of sharing is the default.

| Stripes | Night | Finish, s | Tasks at a, b, c, d | In quarantine | MB | Messages | Core of b, s |
|---|---|---|---|---|---|---|---|
| 4 sites share 6 stripes | No fault | 315 | 272130, 272130, 272130, 272130 | 0 | 220 | 39,219 | 9.0 |
| 4 sites share 6 stripes | No fault, but a lacks one machine | 315 | 272130, 272130, 272130, 272130 | 0 | 220 | 39,186 | 9.6 |
| 4 sites share 6 stripes | No fault, but a is a fifth slower | 394 | 272130, 272130, 272130, 272130 | 0 | 221 | 49,539 | 13.5 |
| 4 sites share 6 stripes | 3 of a's machines corrupt every task | 316 | 272424, 272326, 272228, 272130 | 3 | 221 | 41,220 | 9.3 |
| 4 sites share 6 stripes | 1% of a's maps are corrupt, on any machine | 401 | 274830, 273930, 273030, 272130 | 62 | 224 | 69,285 | 10.2 |
| 4 sites share 6 stripes | a loses a machine late in the reduces | 353 | 273202, 272130, 272130, 272130 | 0 | 221 | 41,112 | 12.7 |
| 4 sites share 6 stripes | a goes dark after half of its maps | 606 | 272130, 362840, 362840, 362840 | 0 | 252 | 67,806 | 11.1 |
| 4 sites share 6 stripes | a goes dark after its maps | 606 | 272130, 362840, 362840, 362840 | 0 | 252 | 67,929 | 16.3 |
| 4 sites share 6 stripes | a goes dark at its last task's end | 610 | 272130, 362840, 362840, 362840 | 0 | 252 | 68,049 | 11.6 |
| 4 sites share 6 stripes | a always gets wrong every reduce | 675 | 276157, 363512, 363513, 363513 | 62 | 253 | 71,610 | 14.9 |
| 4 sites share 6 stripes | a never finishes one reduce | 712 | 272086, 272130, 362840, 272130 | 0 | 231 | 57,335 | 10.1 |
| 4 sites share 6 stripes | a is a third slower, and never finishes the last task | 742 | 272127, 453550, 362840, 279136 | 0 | 253 | 76,014 | 17.0 |
| 2 sites share 6 stripes | No fault | 384 | 544260, 544260, 0, 0 | 0 | 219 | 27,796 | 9.4 |
| 2 sites share 6 stripes | a goes dark at its last task's end | 703 | 544260, 544260, 272130, 272130 | 0 | 278 | 51,653 | 14.4 |
| 1 stripe | No fault | 384 | 94251, 94251, 0, 0 | 0 | 39 | 27,754 | 1.7 |
| 1 stripe | No fault, but a lacks one machine | 384 | 94251, 94251, 0, 0 | 0 | 39 | 27,790 | 1.8 |
| 1 stripe | a goes dark at its last task's end | 772 | 94251, 94251, 94251, 0 | 0 | 50 | 47,200 | 5.9 |
| 1 stripe | With 3 replicas, a goes dark in its reduces | 384 | 94251, 94251, 94251, 0 | 0 | 51 | 35,650 | 3.1 |
| 1 stripe | a never finishes one reduce | 899 | 93999, 94251, 94251, 0 | 0 | 50 | 51,316 | 3.8 |

"MB" and "Messages" are all that crossed between sites, before TLS; 1% of the intermediate data would be 200,000 MB. The last column is
real time in an active coordinator's core, without signatures and journal. The default heap of 1 GiB accepts the 544,260 tasks of six stripes. They keep about 125 MiB of it alive, and up to 330 MiB while a partner is dark ([stripes](stripes.md#memory)).

- With the default sharing, the worst of these nights takes 12 minutes, against the target's 30.
- Nearly all of the time is scanning, so the figures scale with the disks: at 80% of their speed, and without compression, the night without faults took 414 s.
- Stripes gain a fifth here, with or without a fault, since every takeover scans all the input again.
- A missing machine costs nothing that shows. With one stripe or two sharing sites, that is owed to [pairs of reduces](pairing-reduces.md).
- A lost machine makes all running reduces of its site start again, since each reads from every machine until its end. The model counts that.

## Not run

- Machines of more than one core in sites of more than a few, or more than 2 GB for each core in sites of more than four workers.
- Any commit after 5343366 on more than four workers a site.
- Several jobs of 90,000 maps at once. They begin one at a time with the default heap; with a larger one, set `jobs.running` to suit its heap.
