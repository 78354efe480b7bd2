# The night with early copies

Date: 2027-01-10
Status: Stands. The goals are missed.
Problem: The night on 4 x 100 workers took 263 s, [2.07 times its limit](the-exchange-on-many-machines.md).
Options: [Early copies](early-copies.md), [shorter gaps](the-gaps-around-a-scan.md), [small segments](small-segments.md) and [a faster takeover](a-takeover-on-many-machines.md); all were built.
Result: 200 and 186 s with a site lost, and 161 and 162 s without, for a limit of 127.

## The questions, each written before its run

A takeover's maps left half of the cores idle. On one host the set-aside records never meet a capped disk or a machine of 4 GiB, so a lab cannot say whether the workers
wait for their disks or for their head. Four sites of eight such workers, each with the same 8 GB, maps and partitions, have the full night's load on a worker and a twelfth of it on a head.
What is still idle there is the workers' own; the rest is the head's.

Do early copies fit beside the scan on such a worker, whose core is two thirds busy, and in its memory? They are off on one host, and only the tunnel shows what they cost. Four sites of 16 workers answer it.

Sixteen workers cannot show what a head does with 90,000 maps, nor what early copies cost among 100 holders. One site of 100 workers with f = 0 can. With 4 GB a worker, splits of half the size and 2,000 partitions,
its workers copy and reduce exactly as many cells as those of one site of four.

With early copies and the shorter gaps, how near to the limit is the night on 4 x 100 workers, with a site lost late? Does any standby start without a fault, at high priority and with the machines that happen to be slow?
Neither smaller run has both a head's load of 90,000 maps and the votes, set-aside records and takeover of four sites.

## The three smaller runs

Each is one run, and each answer was right. The changes came in together, so these runs give no change's own gain.

| Seconds | Build | Limit | `prepare` | `adopt` | `submit` | Own reduces | A takeover's maps, and its reduces |
|---|---|---|---|---|---|---|---|
| 4 x 8, cut early | Before the changes | 127 | 146 | 5.2 | 64 | 24 to 36 | 9 to 13, and 8 to 10 |
| 4 x 16, cut in the last reduces | ac6ac90f, the first early copies | 127 | 147 | 3.2 | 33 | 10 | 13.5, and 2.7 |
| 1 x 100, half of the data | 5e8547c9 | 63.5 | 94 | 2.6 | 22.5 | 14.5 | |

Most of the takeover's idle time was the workers' own: a tail on one or two holders. Early copies fit beside the scan, which still read 59 of 60 MiB/s.
The third run showed that all executors fetched the jar and the manifest from the same two DataNodes, and that reduces sorted records twice. Both were mended before the next.

## Four sites of 100

The setting is the former one, with a heap of 700 MiB and up to 2,400 MiB for the exchange, which found about 1,750 to spare. Commit 940022e4, high priority, cold caches, and the slow machines kept.
**The limit is 127 s**: 8.0 GB over 60 MiB/s. All four answers equalled the generator's. They took 200 and 186 s with a site lost, and 161 and 162 without.

This is site b in the first night, in seconds since the call of `prepare`. Times and shares are from `prepare` and `explain`; those of the gaps are from each machine's `/proc`.
"Processor" is a task that waits for its core, which the tunnel, the DataNode, the compiler or the exchange has, or the host has stolen.

| Phase | Began | Half | 90% | Last | Computing | Sending | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Before the first read | 0 | | | 9 | | | | 90% idle: the client 2 s, the coordinator 2, the driver 4 | |
| Scan | 9 | 145 | 145 | 146 | 15% | 0 | 58 | 27: processor 22, driver 4 | No tail |
| Until `prepare` returns | 146 | | | 160 | | | | 93% idle | Site d, whose scan took 12 s longer; it read 1.12 times its input. Not traced |
| `adopt`, binding | 160 | | | 167 | | | | 90% idle: two clients' starts, and the heads | |
| Own reduces | 167 | 176 | 176 | 177 | 50 | 4 | 1 | 46: processor 34, a task 6 | Slower machines |
| Later rounds, and waiting for site a | 177 | | | 182 | 1 | 1 | 0 | 97 | Site a's head had 4 to 5 of its 8 cores stolen |
| The takeover's maps | 182 | 195 | 196 | 197 | 19 | 0 | 15 | 66: processor 42, a task 14, driver 10 | Slower machines, and more work |
| Its reduces | 197 | 199 | 199 | 199 | 43 | 9 | 0 | 48: processor 32, a task 9 | Slower machines |
| Last rounds, receipt | 199 | | | 200 | | | | | Round trips |

The disks read 1.04, 1.04, 1.04 and 1.12 times the input up to the end of `adopt`, and 1.04 to 1.15 times in all. In the fourth night that was 1.05 to 1.09 in all.

**A standby started without a fault.** Site a needed 18 s for the others' 12, so at 16 s the rule for a late digest replaced it, as it should at high priority. The cut came at about 18 s, between its statements.
So that night's takeover began 2 s before the cut, and did not wait for silence. In the second and third nights no standby started, though site d took 14 s for site a's 8.
The script that cuts waits for the console's count of open reduces, which went from over 200 to 0 between two looks. In the third night it so came too late, and the fourth was cut by the clock, 3 s before the others' last statements.

## What stands in the way of 1.25, which is 159 s

1. **The takeover, 14 to 24 s.** Its maps take 11 to 21 s. For the first 8 the cores are full, two fifths with the tunnel, since 0.3 GB a worker can only move then.
   Then the workers read 20 to 43 MiB/s through their DataNodes for 6 s, and at site c in the fourth night for 14, with up to half of the cores idle. So many maps read their input again, where their set-aside records should do.
   The likely cause is that too many holders count as late. That is not traced, and is the first thing to try. ([It was the smaller part](a-takeover-without-a-tail.md).)
2. **Without a fault the night is 1.27.** The scan's start and end cost 10 to 15 s, `adopt` and the binding 5, and the reduces 10.
3. **A head is a single point of delay.** Reporting 271,000 reused maps took 2 to 5 s, and 8 and 16 s on heads that were short of processor time. No reduce is voted on before that.
4. **`prepare` waits for the slowest site**, though three would do.

The caps on these disks are separate for reads and writes. A worker writes 0.8 GB during the scan, to make room for its copies, which a shared disk would pay with about 13 s.

## On one host

Three alternating turns of `FAULTS=last-statement testing/bench/one-turn`, on JDK 25 and a quiet machine. Every answer was right.

| Seconds, and core-seconds a GB | `e1d4f033` | `acc16ebf` |
|---|---|---|
| A site dark at its last statement | 8.56, 9.73, 15.3 | 7.35, 7.33, 7.61 |
| No fault | 6.70, 7.44, 7.13 | 6.02, 6.31, 6.48 |
| Its CPU time | 9.76, 11.2, 10.6 | 9.26, 9.43, 10.1 |
| The expert's Spark | 5.48, 5.94, 5.55 | It died |

**None of this work helped one host**, which [took 7.33 s before](slots-and-one-queue.md#on-one-host): its executors share a host and copy nothing, and its segments are large. Its CPU time alone is 5 s of all 32 cores.
The peer died because settlement has asked for its file's path since files are sealed, and the peer's context had none. That is mended; no test runs the peers.

## The harsher setting

The question, written before the run: does one site end the night in the setting that [stalled](where-the-time-goes.md), with 124 workers, 13 GB each, and one copy of each block, so that nobody can read a slow machine's input for it?
With f = 0 it reduces every stripe, so its exchange has far more than fits in memory. No smaller run has that many holders.

**It ends, in 380 s for a limit of 207**, or 1.84 times that: `prepare` 267, `adopt` 2.1 and `submit` 111. That is one run of 9bd12601, with `--split-size 17800K --partitions 4000`. The answer was right, and no task ran twice.

| Phase, from each command's start at the site | Half | 90% | Last | Computing | Sending | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Scan | 254 | 262 | 264 | 20% | 0 | 48 | 33: processor 28 | No tail |
| Reduces | 98 | 102 | 103 | 26 | 22 | 0 | 52: processor 42 | No tail |
