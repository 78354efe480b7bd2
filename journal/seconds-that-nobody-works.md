# For whom do the machines of a night wait?

Date: 2027-01-10
Status: Stands. It continues [the-gaps-around-a-scan](the-gaps-around-a-scan.md) and [the-waits-of-a-night](the-waits-of-a-night.md).
Problem: At full size all workers idled for 9 s before the scan, and for 10 to 21 s after it. On one host a night with a dark site took 7.35 s, of which 5 were CPU time.
Options: Overlap the heads' steps; make one command of three; do not wait for the slowest site; notice a dark site sooner; make the heads' code cheaper.
Result: The first four, in part. In a lab with a full-size head's work, the start is 1.2 s shorter and the close 2 s. **On one host they gain under 0.1 s**, since what waits there is the proof's round trips.

## One host

This is one night of `testing/bench/run sweep --trace` in the standard setting, at `56f4b0d6`, with a site dark in place of its last statement. The ranges are those of three such nights.

| Step | Ends at | Seconds | Range | Busy cores, of 32 |
|---|---|---|---|---|
| The client's look, its offer, and the binding: six one-way delays | 0.30 | 0.30 | | 0 |
| Scan, to the last survivor's last map | 3.76 | 3.46 | 3.42 to 3.46 | 30 |
| Own reduces | 4.86 | 1.10 | 0.99 to 1.10 | 29 |
| The votes on two rounds, and the intent, to the cut | 5.04 | 0.18 | 0.18 to 0.39 | 4 |
| Three missing heartbeats | 5.32 | 0.28 | 0.27 to 0.28 | 0 |
| The takeover's maps | 5.76 | 0.44 | 0.37 to 0.44 | 7 |
| Its reduces | 6.07 | 0.31 | 0.29 to 0.44 | 7 |
| Statement, decision, stores, the answer's way | 6.35 | 0.28 | 0.18 to 0.28 | 0 |

**One second is round trips and detection, and the rest is CPU time.** The decision takes 80 ms more if the dark site is its first proposer.
A takeover has only its own site's cores. A second standby cannot share the stripe, since each signer must know every task's result and counters; it would save half of the reduces, 0.17 s.

| Change | Its own gain | How we know |
|---|---|---|
| The engine starts its slots when a striped job is offered, and not when it is opened | The first map ends 0.20 s after the binding, not 0.23 | Medians of 21 sites' runs each, in turn |
| Heartbeats come every 50 ms once a site has run its share. They may be as late as before | 30 ms on average, and 50 at worst | Simulated at five moments. From the cut to the takeover, real runs took 0.27 to 0.28 s for 0.31 to 0.35 |

Together, in three alternating turns of two traced nights each, with every answer right:

| Seconds | `f0979af0` | `56f4b0d6` |
|---|---|---|
| A site dark | 6.93, 6.82; 6.40, 6.43; 6.65, 6.51 | 6.57, 6.16; 6.54, 6.51; 6.87, 6.35 |
| No fault | 5.57, 5.71; 5.30, 5.22; 5.58, 5.34 | 5.19, 5.23; 5.57, 5.38; 5.60, 5.37 |

That is within the spread. No standby started without a fault.

### Against the release

These are three alternating turns of `FAULTS=last-statement testing/bench/one-turn` on JDK 25, with every answer right. Most of the gain is [the kernel's](every-core-second.md).

| Seconds, and core-seconds a GB | `e1d4f033` | `e683c638` | Ratio of medians |
|---|---|---|---|
| A site dark at its last statement | 8.51, 8.30, 8.34 | 6.79, 6.11, 6.33 | **0.76**, for a goal of 0.6 |
| No fault | 6.98, 6.71, 6.84 | 5.55, 5.10, 5.24 | 0.77 |
| Its CPU time | 10.4, 9.97, 9.86 | 8.43, 7.56, 7.80 | 0.78; the goal is 7 |
| From files, with their hashing | 9.43, 9.84, 9.97 | 8.20, 8.14, 7.98 | 0.83 |
| The expert's Spark, without votes or fault | 5.09, 5.28, 5.40 | 5.19, 5.10, 5.21 | |

**All three goals are missed.** With a dark site the night takes 1.22 times the expert's Spark, for a goal of 1.0, and without a fault about as long as that.
The goal of 0.6 is 5.0 s here. With a second of waits, the scan, the reduces and the takeover would have to take a quarter less.

## A head at full size

The lab is that of the earlier entry: one site on HDFS with 6,142 files in 92,000 maps, on a host with a load of 50 to 95. An agent sampled its threads. Each figure is one run unless it says otherwise.

Nearly all that a head did while the workers waited was **listing the folder**: twice before the scan, once after it, and twice in `adopt`, one after another.
With the blocks' places a listing takes 0.5 s cold and 0.2 s warm, and without them 0.15 and 0.06.

| Change | Before | After |
|---|---|---|
| The sample of a large folder lists only lengths | 0.8 s | 0.2 s |
| The engine lists while the stripes are cut, and the slots stay from the cut to the scan. From the site's getting the call to the first map | 1.18 s | 0.47 s |
| After a preparation, the coordinator and the engine list side by side. All of `adopt` | 2.7 s | 2.2 s |
| `submit --from` does all three steps in one JVM. To the binding, with all files prepared; three runs in turn | 5.9, 5.6, 5.7 s | 4.6, 4.5, 4.2 s |
| A job of high priority takes the sites' word on its role from the first round trip | | 80 ms less, counted |

The one command also cannot give `prepare` other options than the job, and its repeat does not adopt again, which would read every file.
At first it left the adoption out whenever the dataset was bound. A review found that a new job would then settle the former files, without a word about a late one. Now only a bound job does.
**None of this was timed on 100 workers.** There the sample is taken by one cold core, in 1 to 2 s, and a client starts in 1 s, so we expect 7 s before the first read, for a limit of 5.

## The slowest site

`prepare` waited for the last site as long again as the others had taken. So a site at half speed, or a liar that never ends, doubled the night.

| Option | Verdict |
|---|---|
| Return when three are done | A site that is 14 s late would still hold up its own stripes, or be replaced, which takes as long. Only `adopt` and the binding would overlap with it, and `adopt` would stop its scan |
| **Wait as a job would**: a quarter at high priority, otherwise half, and at least 20 s | Chosen. A liar costs a night of 137 s another 34 s and `adopt`'s 20, not 137 and 20 |
| Stop the late site, as at a timeout | It would fall further behind with each call of the evening, and idle in between |
| Let every preparation outlast its caller | Nobody could stop one |

So the client tells a late site to go on. It does until the next call on that folder, which first has it keep what it has done. Two such preparations may run at a site.
The 14 s of that night are still waited for.

## What failed

| Tried | Result |
|---|---|
| Messages between executors and the driver without Java's descriptions of classes (`f780cf31`) | Two sites with them and two without, in one job: the drivers' calls took 1.48 core-seconds for 1.49. The cost moved from Spark's threads to ours. Taken back |
| No profiling in the first compiler's code (`-XX:-C1ProfileBranches` and its four kin) for coordinators and drivers | They took 16% and 10% less CPU time in the same way, which is 0.04 s of a night. Not kept: the second compiler would then work blind on the 271,000 reports of a large job |
| Fewer turns of the core thread | Not built. A job has 700 turns and no hot method, and a third come from heartbeats, whose news a takeover waits for |
| Pledging a round before its input is agreed | Not built. It saves one delay of 40 ms, and a wrong input would then start disputes in the next round |
| A quiet site after two missing heartbeats of 100 ms | Not built. It saves 0.1 s, but one lost packet or slow sync would start a standby |

We had expected the idle executors' questions to be much of the drivers' CPU time. They come when cores are idle anyway.
