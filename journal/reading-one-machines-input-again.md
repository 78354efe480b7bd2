# What sets the pace when one machine's input is read again?

Date: 2027-01-10
Status: Stands. Each change's own gain is simulated.
Problem: With a site dark, and a corrupting and a killed machine at each other site, the [full-size](the-night-after-the-takeovers-tail.md#bad-machines) `submit` took 91 s for 32, on mostly idle cores. The simulated 60 TB night took 468 s, for a target of 420.
Options: Raise the bound on repeats; count a reader at every copy; let repeats set records aside; keep slow machines from the last maps.
Result: All but the first. At full size that night took 1.17 times the dark site's, for 1.30 before and a goal of 1.25. The simulated one takes 391 s.

## The trace

That run's logs were gone. So `RereadsTest` gives the real planner 100 machines of the full size, and disks that their readers share. It knows one fact about HDFS: a reader without a copy gets either of the two.
It showed at once what the cluster had. The takeover's maps took 23.5 s, of which 18 came after the other maps had ended; the cluster's tail was 16.

**The guess was that the bound on repeats was too tight. It was too loose.** All of a machine's maps have one copy on that machine, and the others on 45 hosts. A reader from afar was counted at the host with the most room, which is never the bad one.
But half of them landed there, and stayed longest. So up to 99 cores waited for one disk of 60 MiB/s. A takeover's maps were not counted at all, being their stripe's first attempts.
And it had to read that input a third time, since a map that ran again set nothing aside.

Seconds, for three placements of the blocks. Each row includes those above it.

| | A quarantined machine's maps again | The takeover's maps after that | A takeover's, if the records were lost just before |
|---|---|---|---|
| Before | 11.7, 11.8, 13.7 | 23.7, 22.9, 23.9 | 24.9, 24.6, 24.5 |
| A reader counts at every copy | 6.2, 6.3, 7.2 | 24.0, 22.0, 23.9 | 24.9, 24.6, 24.5 |
| A takeover's maps without records count as repeats | the same | 11.6, 11.7, 12.6 | 11.7, 11.6, 12.9 |
| A repeat sets its records aside | the same | 5.6, 5.6, 5.6 | |
| Maps without records go first | the same | the same | 10.2, 10.4, 10.9 |

Each step lowers the load on the bad machine, to four readers. The last has a price: hosts that begin with such maps look late, so idle cores read 1,500 to 2,000 more maps from their own disks, or 2% of the input.
Where no DataNode has an executor, counting at every copy divides the repeats that run at once by the number of copies.

## The 60 TB night

`testing/scripts/simulate-night "4 sites" "slow, corr"`. A trace of its running tasks showed three tails of about 20 s, each of a few maps on machines with a third of the speed: in the scan, among the dead machine's repeats, and in the takeover.
A second attempt starts after one and a half times the usual time, and so saves a sixth at most.

The planner now keeps a machine with under half the usual share of the maps from the last two waves, if maps are large. In `LastMapsTest`, on the real planner with one such machine in 20, six scans of about 230 s end 0 to 13.5 s sooner, 9 on average.
One wave of repeats takes 11 s for 27.5. The model's engine was given that rule and the one on records, and no constant changed.

| The model's engine has | Seconds |
|---|---|
| Neither rule | 468 |
| Repeats set records aside | 437 |
| And slow machines get no last maps | 394 |
| The same, as committed: a first draft of the rule on records had applied to every simulation | 391 |

That is 1.12 times the 349 s of the dark site alone. With only the slow machines the night takes 355 s, for 377.

The model is still gloomier than the engine in two ways, which we left: a tie-break may wait for the scan's end, and a stopped reduce holds its core until it would have ended. It is kinder in a third: it knows no disks.

That hid a bug. Above 12 TB a map spans blocks, and the store names only their writer. If that died, its 360 maps ran four at a time, by arithmetic for ten minutes, though their other copies lie all over the site. They now run at once.

## On 4 x 20 workers

A rehearsal had the first four changes, and the same four bad machines at each site, which are then a fifth of it. Its answer was right, but **`submit` took 76 s for 21**, with 1,013 disputes, on cores that were mostly idle. It has no run of the former build beside it.
There two machines' 16 GB need 15 s of the other 18 disks, and two sites took 28 and 31. At the third, one more machine had 6% of the usual speed, and ended its maps after 67 s; it probably had the other copy of some of the quarantined one's blocks.
That site was replaced, so another took three stripes over, for which its slow machines had to sort all their records.

## At full size

One run at `18c79eccd`, which has other changes too: 206.5 s, against 177.2 with the dark site alone. The answer was right, and the job was decided 62 s after its binding.

| At the three surviving sites | Seconds since the binding |
|---|---|
| Reused maps are reported | Until 5 to 7 |
| The two machines' maps are made again, after 948 disputes | From 4 to 6, until 23 to 28. Half of the machines had ended by 12 to 20 |
| Own reduces end | 35 to 45 |
| The takeover's maps | 46 to 56 |
| Its reduces, and the last rounds | Until 62 |

So the takeover's long tail is gone: it took 16 s, as on a night without bad machines. The repeats still take 19 to 22 s, on cores that wait 87% of the time, where the paper has 6.5 for one machine.
They now cover two faults in turn, the last machines had a third to a half of the usual speed, and 10 to 29% of the time was spent waiting for the driver. We did not tell those apart.

## What stands in the way

- **A slow host with the other copy.** Half of its helpers land on it, since they cannot choose.
- **Two copies.** Of a machine's 60 blocks, some host has three or four, and its disk needs 7 to 9 s for them. If the machine is dead, no other disk can help, and no reduce starts meanwhile. That falls on a night once for each fault that comes after the last was mended.
- **A writer in quarantine, above 12 TB.** Half of all reads of its blocks go to its own disk, which by arithmetic takes two minutes at the target's size if it spoiled a prepared night. Readers would have to choose their copy, which `seekToNewSource` allows. Not built.
- **The 638 disputes** are 71 for each bad machine and stripe, or five blocks. So [the windows](a-machine-that-spoils-every-range.md) had found them within about 20 of 256 ranges. Their ranges' 8,000 maps were voted on singly, which by the simulation's rates takes a core thread about 5 s. We did not measure that.

## A sound site that reported late

In the first full-size night a head that had lost 3.7 of its 8 cores needed 20 s to report its reused maps. We profiled that path on a lab, with the same 270,000 maps a site, and four sites on four cores, where it took 8 to 13 s.

| Thread | Seconds of a core |
|---|---|
| The engine's planner, and its writer | 0.6, 0.5 |
| The coordinator's reader | 0.5 |
| Its core thread: taking the maps in; the rest, mostly votes on ranges | 0.4; 2.5 |
| Its collector and compilers | 1.8 |

No method has over 5% of the core thread's samples, so there is no one thing to mend. A sound head does this beside its first reduces. Waiting for that site would have gained nothing: its 20 s, its reduces and a takeover add up to the night's 46.
