# The exchange on many machines

**The question, written before the run.** On one host every executor shares one page cache, one disk and a loopback network, so a lab cannot show whether the new engine
keeps 100 capped disks busy, nor what pulls of segments of about 1 KB cost between machines. Does one site of about 100 one-core workers, with 8 GB each in two copies and cold caches,
end the night from files, and how far is it from the 127 s that its disks need? One site with f = 0 answers that at a quarter of the price of four. Sixteen workers rehearse the scripts first.

## The answer: it ends, in 1.8 times the limit

One site: a head of 8 cores and 100 virtual workers of one core and 4 GiB, JDK 25, disks capped at 60 MiB/s and 12,500 operations a second, a read-ahead of 128 KB, cold caches.
799 GB lay in HDFS in two copies, in 6,022 files. `--split-size 8900K --partitions 4000` gave 90,330 maps. An executor had 1 GiB of heap and 1,700 MiB for the exchange.
The build was the exchange, the one queue, packed records and the new hashing, merged shortly before they reached the main line. Each case is one run, and each answer equalled the generator's.
The shares come from each machine's `/proc`, once a second. The network is a tunnel that uses the workers' cores, and is counted under "other" and "stolen".

**The limit is 127 s**: 8.0 GB over 60 MiB/s. The night from files took **232 s**: `prepare` 154, `adopt` 8.6 and `submit` 67, with 2 s between commands.

| Phase | Began | Half | 90% | Last | Where the time went | Why the last were last |
|---|---|---|---|---|---|---|
| Before the first read | 0 | | | about 15 | Workers 93% idle. The engine lists, plans and locates, on half a core | Not traced |
| Scan, by each disk | 15 | 146 | 147 | 149 | From 20 to 143 s: executor 33%, DataNode 9, other 4, stolen 2, disk 51, idle 1. Read **59.8 of 60 MiB/s**, wrote 4.5, sent 0.1 | No tail |
| The end of `prepare`, `adopt`, binding | 149 | | | 170 | Workers 83 to 90% idle: three clients' starts, and the head's bookkeeping | Not traced |
| Reduces, by each disk's last read | 170 | 227 | 227 | 232 | Executor 50%, other 26, stolen 15, disk 0, idle 9. Sent 31 MiB/s, and read 10 of spilled output | No tail; the cores were busy |

Up to the end of `adopt` the disks read 821 GB, or 1.03 times the input, and next to none of it crossed the network. The reduces read 65 GB of spills.
No executor fell silent, and no task ran twice. The rehearsal on 16 workers with 2 GB each took 46, 3.8 and 25 s, for a limit of 34.

This site is not one of four. It sorted and reduced every stripe, where one of four does half of them, or two thirds after a takeover. It set nothing aside, and waited for no vote.
No worker happened to be slow, as eight of 500 were [before](where-the-time-goes.md).

## What stands in the way of 1.25

1. **The reduces, 60 s.** They only begin when the scan is over, though the cores are half idle during it. A worker sends 1.9 GB, in 3.6 million segments of about 15 records. At the target a segment has about 1,000.
   In one executor's profile of 30 s, finding and copying segments (`Arena.read`, `PlaceIndex.find`, `Replier.copy`) had a fifth of the samples, and taking them in (`Unpacker`, `HeldRecords`, `SegmentReader`) another sixth.
   Pulling during the scan would hide the tunnel's 41%, but needs room for a second copy, which these workers lack.
2. **36 s in which the workers do nothing**, before and after the scan.
3. Each worker spilled 0.7 GB within its budget of 1,700 MiB, since the exchange yields when its host is short of memory. The repeat of the prepared job, with more of that cached, took 56 s.

## A paused and a throttled holder

32 s into a third job, one worker was paused for ever, and another capped at 60 Mbit/s, a fifth of what it was sending, and 20 MiB/s. The job was right, nothing stepped aside, and 1,857 tasks ran again.
But it took **174 s for 56**. The throttled worker was called slow only after 40 s, and the site was 60 to 90% idle for two minutes, while the two workers' maps were made again at a few MiB/s.
The drills on 16 machines had passed: they check that the load falls and that the job ends, not when.
[slots-and-one-queue](slots-and-one-queue.md#on-100-workers) has the probable cause, and a mend.

## The next question

Do four such sites end the night from files when one of them is cut off late in its reduces, and does any sound site step aside? One site cannot show that: it has no set-aside records,
no votes and no takeover, and it was the takeovers that fed the stall. That needs 404 machines.

## Four sites: the night ends, in 2.07 times the limit

Four sites like the one above, 80 ms and 200 Mbit/s apart, at commit `46918e48`. Machines that happened to be slow were kept: one at site c needed twice as long as usual to generate its share,
and what it wrote last may still have been cached at others. Each case is one run. Both answers equalled the generator's, and no sound site stepped aside.

From files, with site a cut off 49 s into the job, the night took **263 s, for a limit of 127**: `prepare` 164, `adopt` 9.7 and `submit` 87. Up to the end of `adopt` each site read 1.02 to 1.03 times its input.
That cut came too late to be the worst: a had ended two of its three stripes. The table is site b's, which took the third over. The scan's times are its disks'; later ones are from `explain`, which has no times for each machine.

| Phase | Began | Half | 90% | Last | Where the time went | Why the last were last |
|---|---|---|---|---|---|---|
| Before the first read | 0 | | | about 18 | Workers 70 to 90% idle | Not traced |
| Scan | 18 | 154 | 155 | 156 | Executor 36%, DataNode 10, other 4, stolen 4, disk 38, idle 7. Read 57 of 60 MiB/s, and sent 0.2 | No tail. In the first minute up to 21% idle, while the engine used 1.6 cores |
| The end of `prepare`, `adopt`, binding | 156 | | | 184 | 83 to 90% idle | Three clients' starts and the heads' bookkeeping; not traced |
| Its own three stripes' reduces | 184 | | | 226 | Executor 51%, other 22, stolen 14, idle 12. Sent 22 MiB/s | The cores were busy |
| The takeover's maps | 228 | | | 251 | Executor 25%, other 7, stolen 5, disk 9, **idle 53**. Read 7 MiB/s, and wrote 11 | One machine read 0.9 GB, and the others about 0.3 |
| Its reduces, and the receipt | 253 | | | 263 | Executor 42%, other 28, stolen 19, idle 11 | The cores were busy. Sites c and d had nothing to do from 226 s on |

The prepared job was then repeated, and a was cut off after 27 s, before it had ended a stripe. Each survivor took one over, and the job took **110 s, or 0.87 of the limit**.
Site c was last: its reused maps took until 24 s where the others' took until 4, and its takeover's maps took 34 s where b's took 13. It had the slow machine; why that cost so much is not traced.

So the order of the gaps is: 46 s of idle workers around the scan, 42 s of reduces that wait for the scan's end, and a takeover of 35 to 48 s whose maps leave half of the cores idle.

[The next runs](the-night-with-early-copies.md) went after those.
