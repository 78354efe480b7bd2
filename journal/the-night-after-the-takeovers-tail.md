# The night after the takeover's tail

## The questions, written before the run

On 4 x 24 workers the night with a site lost [took 163 and 176 s](a-takeover-without-a-tail.md). Those heads had a quarter of the full night's maps, and each worker a quarter of its peers.
Is the night on 4 x 100 within 1.4 times its limit, whichever statement is cut? Does it read its input at most 1.1 times, and does no standby start without a fault?
What do slow, corrupting and dying machines add at that size? Does input in compressed frames halve the night? Only capped disks and heads with 90,000 maps can say.

## The answer

**No night with a site lost was within 1.4, and none was faster than [before](the-night-with-early-copies.md).** That is commit 02ce9235a, on 4 x 100 workers in the former setting, at high priority. Each night [ran once](../testing/bench/results/4x100-exchange.txt), and all five answers equalled the generator's.
The two clusters were on different hosts, so the comparison says little: here one or two heads in each night lost a fifth or more of their eight cores to other tenants.

| Night | `prepare` | `adopt` | `submit` | All | Over 127 s | Input read, by site | Cores stolen from each head |
|---|---|---|---|---|---|---|---|
| 1. New executors; a is cut at its first statement, and d is late | 152 | 14.4 | 45.6 | 212 | 1.67 | 1.05 to 1.08 | 0.7, 0.4, 0.8, **3.7** |
| 2. Cut at the last statement | 165 | 3.2 | 32.0 | 200 | 1.57 | 1.05, **1.17**, 1.05, 1.06 | 0.7, **2.3**, 0.4, **1.8** |
| 3. No fault; no standby started | 147 | 4.0 | 17.7 | 169 | 1.33 | 1.05 to 1.08 | 0.4, 1.0, 0.2, **2.7** |
| 4. As 2, with bad machines at the other sites | 165 | 3.9 | 90.6 | 260 | 2.04 | 1.05 to 1.21 | **1.6**, 0.3, 0.1, **2.0** |
| 5. Sealed frames; no site lost | 137 | 32.0 | 16.7 | 186 | 1.46 | 0.47 to 0.52 | **3.4**, 0.4, 0.1, **1.6** |

The first night was begun too early: site d still lacked 8 files, since we had not waited for every worker's generator. `adopt` waited 11 s for d to hash them. Site d then needed 20 s to report its reused maps, and was replaced 3 s after a was cut.
So sites b and c each took two stripes over. Its stolen cores would explain that, but we did not trace it.

This is site b in the second night, in seconds since the call of `prepare`, from `prepare` and `explain`.

| Phase | Began | Half | 90% | Last | Computing | Sending | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Before the first read | 0 | | | 8 | | | | The client, the coordinator and the driver | |
| Scan | 8 | 161 | 162 | 162 | 11% | 0 | 54 | 35: processor 13, driver 12, a task 11 | No tail. The other sites ended 19 to 23 s sooner |
| `prepare` returns, `adopt`, binding | 162 | | | 171 | | | | Two clients' starts, and the heads | |
| Own reduces | 171 | 180 | 180 | 181 | 57 | 4 | 1 | 38: a task 18, processor 16 | Slower machines |
| Later rounds, and detection | 181 | | | 185 | | | | Round trips, and silence | The fault |
| The takeover's maps | 186 | 193 | 194 | 194 | 28 | 0 | 6 | 66: processor 43, a task 13, driver 10 | Slower machines, and more work |
| Its reduces | 194 | 198 | 198 | 199 | 28 | 13 | 0 | 59: a task 36, processor 20 | Slower machines |
| Last rounds, receipt | 199 | | | 200 | | | | Round trips | |

## What stands in the way

1. **A head that is short of processor time can hold up its workers.** The two scans of 159 and 160 s were at sites with such heads. Their workers waited for the driver or for a task 21 and 23% of the time, where the fastest waited 4 to 9%.
   The other scans took 136 to 146 s, some with heads that lost as much, so that is not the whole cause.
   A worker asks for its next batch only when its core is free. Giving it that batch beforehand is not tried.
2. **`prepare` waits for the slowest site**, by up to a quarter of its time. That cost the second night 19 s, and the fourth 16.
3. **The takeover takes 15 s**, with full cores in its maps. It no longer reads its input again: 6% of its time was the disk's.
4. With every head sound, the parts that we measured add up to about 141 + 3 + 30 s, or 1.37. No night had that luck.

## Bad machines

The fourth night took 1.30 times as long as the second, for a goal of 1.25. Exactly the three corrupting machines were quarantined, after 638 disputes.
All of the loss is in `submit`. The cores were 62 to 76% idle for the first 32 s, while the maps of the corrupting and the killed machine were made again, and again in the takeover, whose maps ended about 16 s after the cores had fallen idle.
Those repeats read at most 11 MiB/s a worker. We did not trace whether the bound on repeats for each host sets that pace.

## Frames did not halve the night

The disks need 53 s for them, and the night took 186 without a fault. Workers had kept four nights' prepared maps, and three had been restarted.

| Part | Seconds | What we saw |
|---|---|---|
| Before the first read | 17 to 30 | The workers were idle while the heads listed and sampled. A sealed night has 30,000 files in 9,500 folders, for 6,022 |
| Scan | 90 to 102 | **The cores set the pace**: 92% busy, three fifths with the executor, at 40 to 46 MiB/s |
| `adopt` | 32 | The heads were mostly idle, and the workers half of the time waited for their disks, to which they wrote 32 MiB/s. That is probably the saving of the prepared maps, which `adopt` should not wait for. Not traced |
| `submit` | 17 | As for plain files |

So on one core for each 60 MiB/s, frames can gain at most a third. The start and `adopt` are losses that the plain night does not have, and are the first things to mend.
