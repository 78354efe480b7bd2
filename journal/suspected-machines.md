# Suspected machines, repairs at their input, and the first job

Date: 2027-01-09
Status: Stands. The aim of 1.2 is not shown, and both goals against the release are missed.
Problem: On 4 x 50 machines with a site dark, a killed worker at each other site cost 1.38 times the time, and a paused one about 1.74. The aim is 1.2.
Options: Give a silent executor up sooner; make its maps again while it is only suspected; tie those maps to their input; wait less for its DataNode.
Result: The last three. A site's reduces mostly go on about 2 s after a kill, and about 4.5 s after a pause.

## What was built

| Change | Why |
|---|---|
| After 2 s of silence an executor is *suspected*, and its maps are made again. The old outputs stay meanwhile | [Giving it up that early](paused-machines.md#silence) struck sound executors. A mistake now costs only some maps |
| Once they are made, it is given up after 4 s and not 8 | Spark starts no reduce while a task of the shuffle stands on it |
| Maps that run again wait up to 2 s for a machine that has their input | The first free cores took them all, and read through the tunnel |
| A file's index turns to another replica after 200 ms, not 1 s | Found in the first run below |
| The shuffle warms up only while no task is pending | A first job had taken 69 s, and the release's 53 |

## The questions for real machines

One host cannot answer these. Its executors share a page cache and have no tunnels, so a map is as fast anywhere; and under load they all fall silent together.

1. Do lost maps run at local speed now, does an executor that was paused return, and does a short wait for locality or a compressed shuffle shorten a job?
   Four sites of 25 answer it, each with a setting of its own, in the same jobs.
2. What do a killed and a paused worker cost at 4 x 50 beside a dark site, how often is a sound one suspected, and how do first and later jobs compare with the release's,
   if both have been idle for as long? The goals are set for that size.

## Four sites of 25

[The runs](../testing/bench/results/4x25.txt) had all changes but the index's. With a site dark a job took 21.2 and 18.7 s; with killed workers 22.3; with paused ones 27.1 and 25.0.
A machine that woke got a new executor.

Most maps that ran again took 0.4 to 0.7 s, as local ones do. But after a pause, 36 of 99 took 1.4 to 3 s. A map's data is local, but its index lies on other machines,
and on the paused one if that hashed the file. The index is opened anew for every 64 MiB, and each time the client may wait a second.

| Option | Verdict |
|---|---|
| HDFS's hedged reads | Their pool is one for the whole JVM, and they would also double reads of input on a busy disk. Not built |
| Put an index on the DataNodes of its file | The best, until HDFS moves a block. Not built |
| 200 ms for all reads | A busy disk would lose its local readers. Not built |
| **200 ms for indexes, then the clients that wait longer** | A mistake costs a second read of 50 KB. One site of 50 made 26 in four jobs |

Each site then got a setting of its own. These are the seconds that a site's cores spent in the fourth job after a start, without the setting and with it, on the same machines. Each is one run.

| Setting | Maps | First reduces | Verdict |
|---|---|---|---|
| None | 239, 254 | 116, 121 | So 5% is noise |
| `engine.compression = "lz4"` | 241, 246 | 118, 99 | A quarter fewer bytes, and 0.8 s of 20. With small splits the maps were slower, and the reduces no faster. Left to `auto` |
| A wait of 1 s for locality | 226, 235 | 123, 119 | **Wrong guess:** the maps ended no sooner |
| Executors on JDK 25 | 233, 222 | 115, 111 | Hardly above the noise |

## Four sites of 50

[These runs](../testing/bench/results/4x50-in-turn.txt) had every change. This build and the release took turns on one Spark cluster and one HDFS at each site (`testing/scripts/scale-turn`).
Each turn began with new executors and 45 s of idleness; the first of each also adopted the night. [The page](scale-with-sparks-shuffle.md#many-machines) has the table.
The first job is no longer slower than the release's. Whether the warm-up's change or the idleness did that was not told apart.
Later jobs are no faster than before: the third had taken 31.9 s, and the earlier 0.55 was of a sixth job against a second. A dark job had taken 26.6 s, though.
That build did not run on these machines, so a loss since then is not ruled out. In the release's last job a standby took a stripe over.
Sound executors were suspected 7 times in these 12 jobs, and none was given up.
While executors start, up to six of 50 are suspected at once.

Then site a went dark. These are the seconds to the receipt, and to each site's last task:

| Job | Struck after | Receipt | b | c | d |
|---|---|---|---|---|---|
| Dark | | 35.9 | 30.6 | 29.0 | 35.1 |
| Killed | 21 | 44.9 | 38.9 | 34.0 | 44.0 |
| Paused | 21 | 54.0 | 53.1 | 37.1 | 41.9 |
| Dark | | 43.9 | 43.6 | 41.3, with two of b's stripes | 35.3 |
| Killed | 13 | 42.8 | 40.2 | 30.3 | 41.6 |
| Paused | 20 | 41.5 | 37.0 | 32.4 | 40.6 |
| Dark | | 51.7 | 50.5 | 29.4 | 36.3 |
| Killed | 4 | 41.0 | No stripe | 39.4, with six stripes | 38.1, with six |
| Paused | 20 | 37.9 | 36.8 | 34.8 | 35.1 |

**The series is spoilt, and its medians would flatter:** they make a fault look free. As the first job ended, b lost a worker for good by accident. It was then slow in two dark jobs, in one of which
a fetch from a machine that had been paused failed. We did not find out why; HDFS was at times copying the lost blocks. Strikes went by the clock, so those late jobs also moved two kills into the maps.
And the next job left b out, presumably for that failed fetch.

Against the one clean dark job, kills cost 1.14 to 1.25 times, and pauses 1.06, 1.16 and 1.50. The mechanism is clearer than the totals:

| | 4 x 25, without the index's change | 4 x 50, with it |
|---|---|---|
| A kill, until the maps are made again (in the first such job) | 1.4 to 2.7 s | 1.8 to 2.2 s |
| A suspicion, until they are | 2.7 to 4.1 s | 2.1 to 2.4 s at seven sites of nine; 2.8; 3.4 |
| Of those maps, the ones that took 1.4 s or more | 36 of 99 | 16 of 142 |
| A suspicion, until the executor is given up | 3 to 5 s | 2.5 s at seven of nine; 3.5; 6.1 |

The columns are of different machines, and the first three changes were not timed apart. A pause cannot cost less than the 4 s of silence, so a job under 20 s cannot meet the aim.

## Why the release's time is not cut to 0.4

Seconds at the slowest site of one warm job with large splits:

| | 4 x 25 | 4 x 50 | |
|---|---|---|---|
| Until the first task | 1.9 | 2.3 | Mostly the client's JVM and its calls |
| Until half of the machines have no map left | 9.2 | 13.3 | The same bytes for each. About a second is the wait for the sample |
| The maps' tail | 1.8 | 3.0 | |
| The first reduces | 5.2 | 9.2 | The same bytes again |
| Later rounds, and the receipt | 1.7 | 2.3 | The busiest netting set is one task |

Local maps should not depend on a site's size, so the second set of machines, which had some older processors, was probably slower by itself. Only times from one set can be compared.

The cores are busy, so no scheduler wins much. On one worker of the 25, the job's thread had half of the core during the maps, and the DataNode a fifth.
During the reduces it had 15%: the tunnel and the machine's agent took 27%, the host stole 24%, Spark's shuffle took 15% and the JIT 10%.

What could still be won, none of it built:

| | Size |
|---|---|
| With small splits, each machine ends a stripe by helping with another's group of partitions, and fetches all of it, though the next stripe's groups are waiting. A stage for all stripes would end that | A stripe's reduces fetch 7.8 GB for 4.8; perhaps 4 s of 46 |
| A slow run's small maps are given to all idle machines, which then read from the same two DataNodes | Once, 38 maps of 0.05 s took up to 3.8 s |
| A small map holds 2,000 pieces, each as an object in a hash map | 9% of an executor's profile during those maps |
| Short-circuit reads of HDFS | At most the DataNode's fifth and the socket's tenth of the maps |
| A speculative reduce queues behind the next stripes' stages, and so starts after its task has ended | Nothing, while those keep the cores busy |
