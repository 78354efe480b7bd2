# The night that reads its input once

## The questions, written before the run

On 4 x 20 workers a scan [now reads 1.016 times its input](where-a-scans-disk-time-goes.md), whatever its head does. Those heads had a fifth of the full night's maps.
Is the night on 4 x 100 within 1.4 times its limit, whichever statement is cut, and does no standby start without a fault? Do bad machines [cost less](reading-one-machines-input-again.md) than they did?
What does a quarter-end cost? Only capped disks, a hundred peers and heads with 90,000 maps can say.

## The answer

**With a site lost the night took 177.2 and 177.6 s, [for 200 and 212](the-night-after-the-takeovers-tail.md).** The limit is 127 s: a worker's 7.99 GB over 60 MiB/s. So both are within 1.4, which is 177.7 s, but by less than one run differs from the next. The aim of 1.25 is missed.

That is commit 18c79eccd, on 4 x 100 one-core workers with heads of eight cores, at high priority. No night is left out, and every answer equalled the generator's.
"One command" is `submit --from`, which spares two starts of the client, or about 2 s. The former nights had three commands, and other hosts.

| Night | Commands | Seconds | Over 127 s | Scans, first and last site | Input read, by site | Cores stolen from each head |
|---|---|---|---|---|---|---|
| 1. New executors, no file hashed yet; a is cut at its last statement | One | 177.2 | 1.40 | 137.4, 137.7 | 1.025, 1.033, 1.023, 1.025 | 1.9, 0.3, 0.4, 2.4 |
| 2. Cut at the first statement | 139.1 + 3.2 + 35.3 | 177.6 | 1.40 | 134.8, 135.5 | 1.023, 1.028, 1.031, 1.026 | 0.7, 2.1, 0.1, 3.2 |
| 3. No fault; no standby started | One | 159.8 | 1.26 | 134.0, 135.7 | 1.022, 1.025, 1.024, 1.026 | 0.3, 2.4, 1.0, 3.2 |
| 4. As 1, with bad machines at the other sites | One | 206.5 | 1.63 | 133.3, 135.7 | 1.023, 1.054, 1.047, 1.047 | 0.2, 1.2, 1.0, 1.7 |
| 5. A quarter-end, cut at the first statement, on nearly full disks | One | 318.4 | 2.51 | See below | 1.03, **2.05**, 1.03, **2.05** | 1.0, 0.6, 0.9, 1.5 |
| 6. The same again, with emptied scratch disks and new executors | One | 184.7 | 1.45 | 140.6, 142.4 | 1.027, 1.023, 1.027, 1.024 | 1.5, 0.6, 1.4, 3.3 |

Nights 2 to 4 read and mapped the first's files again, whose digests were known. "Input read" is all that the workers' disks read during the night, over the input.
Heads lost as much processor time as before, and but for the fifth night **the four scans now end within 2.4 s of each other**, where they were up to 23 s apart. So `prepare`'s wait for the slowest site cost next to nothing.

This is site b in the first night, in seconds since the command began, from the console's table of the preparation, `explain`, and the coordinator's log.

| Phase | Began | Half | 90% | Last | Computing | Sending | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Before the first map | 0 | | | 5.3 | | | | The client's start, the listing, and the stripes' sample | |
| Scan | 5.3 | 139.8 | 140.9 | 141.4 | 17% | 0 | 54 | 29: processor 27, a task 1, driver 1 | No tail |
| The preparation's end, `adopt`, binding | 141.4 | | | 146.4 | | | | The heads, and round trips | |
| Own reduces | 147.3 | 157.1 | 157.4 | 157.5 | 51 | 5 | 1 | 43: processor 32, a task 6 | A slower machine |
| Later rounds, statements, and detection | 157.5 | | | 160.5 | | | | Round trips, and silence | The fault |
| The takeover's maps | 160.5 | 169.7 | 170.3 | 171.4 | 26 | 0 | 9 | 66: processor 49, a task 10, driver 6 | Slower machines |
| Its reduces | 171.5 | 174.5 | 174.8 | 175.5 | 33 | 22 | 0 | 46: processor 32, a task 10 | More work, and slower machines |
| Last rounds, receipt | 175.5 | | | 177.2 | | | | Round trips | |

"Processor" is a task that waits for its core, which the tunnel, the DataNode, the compiler or the exchange has, or the host has stolen.

## What stands in the way of 1.25, which is 159 s

1. **The takeover, 16 s.** It is bound by the workers' cores, half of which carry its records through the tunnel. The night without a fault is 1.26.
2. **A site's own reduces, 10 s**, on full cores.
3. **The scan is 7 to 9 s over the disks' time.** About 3 are the 2% that is read besides the input. The others are at its start, where all maps wait for the slices' sample and cold workers read 45 to 50 MiB/s for ten seconds, and at its end.
4. **Ten seconds in which no worker works**: 5 before the scan and 5 after it. The disks began to read after 5.5 to 9.5 s in the first night, and after 3.3 to 5.3 in the later ones, for a limit of 5.
5. **A starved head still slows `submit`.** In the second night site d, with 3.2 cores stolen, ended its takeover 6 s after the others, and its workers waited for the driver a fifth of the time.

## Bad machines

Each of b, c and d had two workers at a third of their speed, one that corrupted every map, and one that was killed in the first seconds of the reduces. The night took 1.17 times as long as the first, for a goal of 1.25; it had been 1.30.
Exactly the three corrupting machines were quarantined, after 948 disputes. The sites' own reduces ended 35 to 45 s after the binding, for 11, and their cores waited for a task two thirds of that time. The takeover took 16 s, as without them.
The first night had cold executors, which flatters that ratio by about 0.02.

## The quarter-end

One netting set has 30% of its lines. **The first try took 318 s, and found a bug.** The workers' disks had 1 to 4 GB left, since they still held four nights' kept maps, 4.4 GB on the one that we looked at.
DataNodes there refused new blocks. After 18 and 24 s, sites d and b could not store an index. That ends a preparation and drops its maps, so both only hashed the rest, and their job read everything again.
`submit --from --json` printed no warning of it. The answer was right. It is [a known issue](../docs/known-issues.md): a refused index should cost only its own file, and kept maps should make way before the store on the same disk runs full.

We then stopped all hosts, deleted the kept maps, the indexes and the remembered digests, and began a minute after the sites were ready. That night took 184.7 s, or 1.04 times the ordinary ones.
Its scan began 1.8 s after the command, so the sites probably still knew the first try's stripes, which spared it a sample of about 2 s. Own reduces took 10 to 14 s, and the takeovers 13 to 17, of which the reduces of the heaviest stripe took 9.

## Not run

The night from sealed frames. The fifth night and its repeat took its time, so [the last figure](the-night-after-the-takeovers-tail.md#frames-did-not-halve-the-night) is from before its listing was mended.
