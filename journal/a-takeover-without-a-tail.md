# Why did a takeover read its input again?

Date: 2027-01-10
Status: Stands. The takeover's budget of 11 s is missed.
Problem: On [4 x 100 workers](the-night-with-early-copies.md) a takeover took 14 to 24 s, and for 6 to 14 of them most workers read input.
Options: Mend the relief of late holders; spare slow machines their copies; less compiling; fewer waits for the driver; twelve stripes; move set-aside records beforehand.
Result: The first four. On 4 x 24 workers a takeover takes 11 to 15 s, and starts within about a second of the end of the standby's own reduces.

## The questions, each written before its run

The samples of the last full-size run show which machines read, and when, but not what fills a worker's core in its reduces and in a takeover's maps. One host has neither the tunnel nor a compiler that shares its only core.
Four sites of 12 such workers have. What does a profile of a worker and of a head show, in the first night of new executors and in a later one?

With the mends together, on new executors and with a whole stripe lost: how long do a site's own reduces and a takeover take, and which moment of a loss is the worst?
Twelve workers have too few slow machines, and too few helpers for one. Four sites of 24 have two late holders at a time.

Does a slow machine end its maps sooner without a home, and does the compiler do less with more directives? Only the tunnel makes a copy dear, so that needs the same workers.

## The trace

The workers' samples of the worst night, at site c, show ten machines among 70 that used a tenth of their core for 12 s, and were the last to send. Half of the others read their disks for them all that time. Their head had five of its eight cores stolen.
The guess had been that too many holders count as late. That was the smaller part: **being late slowed a holder down.**

| Cause | Mend |
|---|---|
| An opened batch was cut into pieces of two maps, for its holder too. So 10 ms of work cost it two round trips to the driver, and it fell further behind | The holder takes a second's worth of pieces as one run |
| A holder that was between two runs counted as finished, which lowered the typical time | It counts |
| Once half had finished, everybody with a second left was late, and stayed open | A tenth of the machines at most, judged anew at each tick |
| Helpers took the first piece that they found, which the holder would have run next | They take the last piece of the latest holder |
| A helper set the other stripes aside once more | Not while their holder has them |

`LateHolderTest` has 20 machines on paper, with 900 maps each:

| Simulated seconds | Before | After |
|---|---|---|
| One at a third of the speed, with the only copy of its input; the driver takes 0.1 s. Alone it needs 17 | 65.5 | 18 |
| Machines of 5 to 14 ms a map; the driver takes 0.3 s | 76.5, and 1,797 maps read | 16, and 141 |
| One at a third of the speed; the driver takes no time | 9.5 | 10 |

The former test had only the last row, and so had missed it.

## The planner

A prepared job's machines waited while the driver entered and reported 271,000 kept maps. Its rounds now keep tasks in arrays, and the thread that writes to the coordinator builds the reports.
`testing/scripts/simulate-night --prepared`, two runs each on three cores of a busy host:

| Milliseconds for which the planner is held | Before | After |
|---|---|---|
| From the job's opening to every machine's first reduce | 1,310, 2,560 | 420, 380 |
| Queueing a takeover | 770, 1,000 | 320, 370 |

Digests of ranges that are worked out during `prepare` were not built. The coordinator still takes each map in, at about 15 µs, but it does so beside the reduces: 0.6 to 2.6 s for 129,000 maps on the cluster, where the reduces take 5 to 8.

Two waits for the driver went too, and neither was timed alone. A run's last report needs no answer, which leaves one round trip between two reduces. And a scan's maps waited for an answer each: at a site whose head was starved, that was 42% of
the scan, which took 189 s for the others' 148. They now go on while the driver is slow. The slots also stay for 6 s, where they ended just before a silent site was found out.

## The compiler

By `perf`, the optimising compiler took 2 to 3.5 s of a worker's only core in its first reduces, and as much in its first takeover. The kernel's loops had been compiled into the engine's methods, and were thrown away whenever one of those met a new class or branch.
Each variant had every third or fourth worker of three sites, in one night of new executors. These are medians of core-seconds during `submit`. Workers steal reduces from each other, so one that compiles less runs more tasks.

| Night | Variant | Compiler | Tasks |
|---|---|---|---|
| 4 x 12, 9 workers each | As it was | 6.1 | 9.8 |
| | The engine and Spark are not optimised, nor inlined | 5.0 | 9.7 |
| | Nor Netty, streams, and the exchange's connections | 3.4 | 10.4 |
| | And no speculation on branches (`PerMethodTrapLimit=0`) | 1.8 | 11.2 |
| 4 x 24, 24 workers each | The third, but for streams, which a job may use | 3.7 | 6.8 |
| | With `InlineSmallCode=1000` | 2.4 | 7.2 |
| | And 25 of the kernel's methods not inlined | 2.3 | 7.2 |
| The next night, all 72 | The third, and more of the exchange. **This is built** | 2.9 | 7.2 |

The two flags are not set: they gain only in an executor's first night, and may cost in every later one. Thresholds ten times as high changed nothing, on three workers.

## A slow machine is no home

A takeover's maps are tied to their holders, but its copies and reduces are not. A machine that has done under 85% of the usual number of the job's reduces now gets none of them, which applies to a quarter of the machines at most.

These nights had 4 x 24 workers with the full size's 8 GB each, 42,903 maps and about 1,450 partitions, so a cell had 21 records for the full size's 15. The limit is 127 s. Each row is one run, and every answer was right.
The last two have this change and the last directives, which came in together.

| Executors | Site a is cut off at its | `prepare` | `adopt` | `submit` | Own reduces | A takeover's maps | All of it |
|---|---|---|---|---|---|---|---|
| New | last statement | 146 | 2.2 | 27.5 | 7.2 to 8.3 | 12.6 | 15.2 |
| Used, but not for a takeover | last | 140 | 2.1 | 22.5 | 5.6 to 5.7 | 10.7 | 12.9 |
| New, with the compiler's variants | first | 148 | 2.7 | 25.3 | 6.9 to 7.4 | 10.8, 11.2, 11.4 | 12.7, 13.8, 14.1 |
| New | first | 147 | 2.4 | 26.3 | 7.2 to 7.9 | 9.0, 9.0, 11.6 | 11.7, 11.8, 14.7 |
| Used | last | 140 | 2.1 | 21.0 | 4.9 to 5.7 | 9.1 | 11.3 |

So two sites gained 1 and 2 s, and the third lost 1, which made that night slower. There one machine had kept up in its reduces, stayed a home, and then gave its maps a sixth of its time while its copies came in.
Pausing a late holder's copies might mend that, and was not tried.

**No moment is clearly the worst.** A standby runs its own stripes first, and has found a site out by the time that they end. A loss at the first statement has three standbys, of which the slowest counts, so that is the one to measure.

## A stripe that stands still

One night had 85,436 maps in each of twelve stripes, a starved head, and a site cut off. It had not ended after 200 s, and the two coordinators that I looked at spent their time on key exchanges for single maps.
A stripe that made no progress for an allowance split every range that its partner had pledged, though the partner was only slow. That is my reading of the code; the profile shows the single votes, but hardly their cause.
A scenario of 6,400 maps reproduces it: all were pledged singly, and now at most 320 are. The cluster has not repeated that night.

A first mend split 1,024 tasks at a time, and still gave 3,920. A range that is given up counts as its peer's miss until it is settled, and eight misses split all the others.

## What was not built

| Option | Why not |
|---|---|
| Twelve stripes by default | The last statement's takeover took 7 s on 4 x 12, and `submit` 20. But a loss at the first statement costs as much as with six: those takeovers took 14 s and more. The heads have twice the tasks: 512,000 kept maps took them 7.5 s |
| Moving set-aside records to their homes during the scan | The three stripes that a site may have to take over are equally likely, and their 0.8 GB do not fit beside its own copies. From a disk, one stripe takes 4.5 s, which is what the network takes. And it is most of a third replica's work |
| Reduces beside the maps | A reduce needs every map. The copies already run beside them, and the cores are full |
| Shorter headers on the network | They are 20 of a cell's 470 bytes |

## What stands in the way

A takeover is bound by the workers' cores. A usual one spends 2.6 s on its maps, 3.7 on sending and receiving them (with the tunnel, and the host's share of it), and 1.5 on its reduces. Its first takeover adds the compiler's time.
Up to a fifth of the machines have two thirds of the speed, and a helper's disk gives it only a fifteenth of a usual holder's pace. So the last machine ends 0.4 to 2 s after half have.
