# Where does a scan's disk time go?

Date: 2027-01-10
Status: Stands.
Problem: At full size, two sites whose heads were short of processor time scanned for 160 s, the others for 136 to 146, and the disks need 127. `prepare` then waited for them.
Options: Hand a worker its next batch beforehand; make the driver cheaper; read less twice; let `prepare` return without the slowest site.
Result: Read less twice, with fewer messages. The disks read 1.016 times the input under any head, for 1.03 to 1.13, and a starved site scans in 142 to 148 s, for 152 and 163. `prepare` still waits.

## The questions, written before the run

In the [last full-size nights](the-night-after-the-takeovers-tail.md) the disks read 1.05 to 1.17 times the input, and a scan took about that many times its limit. So the waits for the driver may be hidden, and the loss be bytes that are read twice.
Who reads them: a wrong guess of the next batch, a batch that is cut short, a DataNode's stream that runs ahead, or a machine that is short of memory? Does a starved head make them more?
One host has no capped disk and no machine of 4 GiB. Four sites of 20 such workers give four scans a night, two with a starved head.

## What we found

The workers were the full size's, with 8 GB each and disks of 60 MiB/s. A head had four cores; eight busy loops starved one, which left its driver about a third of a core. Every night had new executors and no remembered digest, and every answer was right.
Times are to the last map, from the site's getting the call.

| Build | Scan, sound heads | Starved heads | Input read, sound | Starved |
|---|---|---|---|---|
| Before | 135.2, 136.9 | 152.1, 163.1 | 1.034, 1.034 | 1.102, 1.126 |
| Changes 1 to 5 | 133.4, 134.7 | 144.6, 144.9 | 1.014, 1.016 | 1.018, 1.016 |
| And 6 to 8, with the first long read | 132.7, 134.6 | 142.3, 148.3 | 1.016, 1.017 | 1.019, 1.021 |
| Without that read; one head has four busy loops | 133.5, 132.5, 132.6 | 137.4 | 1.012 to 1.014 | 1.013 |

**The guess had been wrong.** A starved site's disks read at their full speed for most of the scan, also while its workers "waited for the driver". They read a tenth of the input twice. Memory was not the cause: the executors themselves read 70 MB.
Handing out the next batch early would so have mended little, and would have given every machine a second run for silence and speculation to track. We did not build it.

The changes came in two groups, so **none has a gain of its own** on the cluster. Each of 1 to 4 and 6 has a test that fails without it.

| | Cause | Change |
|---|---|---|
| 1 | Maps are queued as the NameNode says where they lie, and each such group was cut as if it were the whole round, into batches that shrink to one or two maps. The slower the head, the smaller the groups. Each batch's end costs what the DataNode has sent ahead, and two round trips | The maps that are still being located count |
| 2 | The batch that a machine read ahead could go to the other host of its block | It is promised to the machine, for as long as a run may take. A machine with nothing else still takes it at once, so there is no new tail |
| 3 | A run of over 3 s lost its other maps, which it had read ahead | A preparation's run has 12 s, while each core has four batches before it |
| 4 | The disk idled while the reader opened its next file, with two calls to the head | Another thread opens it beforehand |
| 5 | Nearly every map was a message, and a batch's first waited for the answer | A preparation reports once a second, and never waits. A dead executor so costs a second more, and its last task is less surely known |
| 6 | A batch of 12 maps mostly spanned two files, so only one host could run it | A preparation's batch is a block. A job's stays short, since peers compare the order of its maps |
| 7 | The preparation looked at the planner 140 times a second, which was a seventh of the driver's time | Ten times, in the middle of a long one. A sound driver took 0.27 to 0.30 cores, for 0.32 and 0.41 at first |
| 8 | A cold DataNode takes 0.6 s of its core to say whether it syncs, and was asked as the scan began | It is asked when the folder is first listed |

## What failed

**Reading ahead from a process's first map** (`5733a00c2`), before the store is known to be slow. All first maps wait one or two seconds for the slices' sample, and the disks then filled their buffers.
They idled afterwards instead: for its first ten seconds a cold worker is bound by its core, and the buffer fills anyway. Taken back.

## The start

With new executors and sound heads, the disks begin to read after 5 to 7 s, and with used ones after 3. A starved head takes 14 to 17 s, nearly all in cold code.

| Step, cold | Seconds |
|---|---|
| The client starts, and the sites list the folder | 1, and up to 2.5 more for a slow site's listing |
| A slot starts, and one core samples for the stripes | 2 |
| Two sites' samples agree, and the call to prepare arrives | 0.9 |
| The first splits are located | 0.5 to 1 |

The client no longer waits for the last site's listing if 2f+1 are alike, since it could change nothing. That saves 0.3 to 2 s where one head is slow; it is counted, and not timed.

One night began 10 s late. We had deleted the remembered digests, so each restarted coordinator read a chunk of every file of three earlier datasets, and only one piece of work on a long list of files runs at a time. That is not mended.

## Why `prepare` still waits for the slowest site

Let L be how much later than the third site the fourth ends. The figures are the full size's, and are arithmetic on earlier runs.

| Rule | The night ends, after the third site's scan | If another site is lost |
|---|---|---|
| Wait | L + 21 s | L + 35 s |
| Go on without it. It is no holder, so its three stripes are taken over | 36 s | 49 s, and two sites must do everything |
| Go on, and its job waits for its preparation | At best L + 18 s. From about 4 s on it is replaced for being late, and the row above holds, unless it overtakes its standbys | The same |

So going on gains at most the 3 s of `adopt` and the binding while L is under 14 s, and can lose up to 14. With the changes above, L was 4 s for a head with half of its processor time, and 10 to 15 s for one with a third.
The third rule would also have a site run a job on files that it has not finished hashing, and keep `adopt` from taking its preparation's place. We did not think that worth 3 s.
[At full size](the-night-that-reads-once.md) L then was under 2 s. A site that is 15 to 34 s late still costs the night up to 20 s more than it need.
