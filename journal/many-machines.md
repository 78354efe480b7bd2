# From eight machines a site to hundreds

Status: Sheaves, backups and the planner's order of maps are superseded by [spark-stages](spark-stages.md). The code is in the history, at `d44eaab`.

[scale.md](scale.md) ends with four sites of eight machines. This page has the decisions on the way to 250; the runs are in
[the page of that time](scale-with-the-former-engine.md). Machine time was rationed, so we first worked out on paper what would break, then tried one site
alone (f = 0, a quarter of the price), and only then four. All machines are virtual, with one core, and their network is a tunnel
that uses that core. Every figure is from a single run unless it says otherwise.

## On paper

The shape is 249 workers a site with 2 GB each, 90,000 maps of 5.5 MB, and 4,000 partitions.

| What would grow | To | So |
|---|---|---|
| Shuffle blocks. A bundle holds about 25 maps, and has a block for each partition | 15 million blocks of 10 KB, each a request and a reply | Sheaves, below |
| Connections, which Spark opens on the reduce's own thread | 248 in a row, each with 5 s to succeed, while every other machine does the same | They are opened side by side, and have 30 s. A dead holder is still given up after 6 s of silence |
| Calls to the NameNode: each map opened its file and that file's index, and the driver asked where each split lay | 270,000 in 20 s | A bundle keeps its file open, and the splits of one 64 MiB stretch share an answer |
| The search for a local split, 8 tasks for each machine | Only 83 files, on at most 166 of 249 machines | It looks two bundles for each machine ahead. More would let the sites' orders drift apart by more than an allowance |
| Spark's word to every executor whenever a job's broadcast is dropped | 2 million messages | We spaced the jobs out. That became moot when assignments stopped being Spark jobs |

These were changed before they were measured, so we cannot say what each would have cost.

## Sheaves

| Way to have fewer, larger blocks | Against it |
|---|---|
| One bundle for each machine | A map's vote waits for its bundle, and a bundle waits in memory |
| Merge a machine's files after the maps, as Riffle does | A second pass over the disk, a step that all reduces wait for, and one more kind of output for the planner to lose and replace |
| Spark's push-based shuffle | Needs YARN and Spark's own shuffle stages, which we do not use |
| Spark's fetch of adjacent partitions | One core must then hold several reduces' input at once |
| **The holder joins its blocks as it serves them** | Saves messages, not seeks |

Only the last was built. It has no state that can be lost, and the planner does not know of it: whatever a holder leaves out is
fetched alone, and fails there in the usual way. It plugs in as Spark's shuffle manager, so it uses Spark's port and secret.

## One site of 8, then of 50

That was the code of 4fe154c on the kernel and Spark scheduling of d7483b5, before assignments went by RPC.

| Workers | Splits of 128 MiB, MB/s a core | Splits of 5.5 MB and 4,000 partitions |
|---|---|---|
| 7 | 61.7, 66.3 | 32.3, 37.9 |
| 49 | 54.6 | 26.2 (the JVMs' first job) |

Samples of each machine's processor, disk and network showed two gaps at 49.

**The first maps were read from other machines:** 30 MB/s into each for the first 6 s, then nearly nothing. The planner held maps
back until it knew where they lay, but let go at the first answer, which covers 64 maps; and a map that is not located suits every machine.
With seven machines 64 are enough. It now waits for all that the machines will choose among, and still for a second at most.

**The maps ended with 5 to 8 s of half-idle machines.** The last splits lie on busy machines, and an idle one reads them at a
quarter of the speed. Our guess was that a cleverer choice of splits would win most of that back. A throwaway model (249 machines,
15 maps each, speeds 1 to 1.5, a remote map 3.5 times as long; one seed) said otherwise:

| Rule | The maps take, s | With 49 machines and a fast network |
|---|---|---|
| An idle machine takes any split, as now | 16.0 | 13.3 |
| It waits 1.5 s first | 16.0 | 13.7 |
| It takes one only if both holders have three more to do | 15.0 | 13.7 |
| That, and a machine prefers the split whose other holder is furthest behind | 13.7 | 13.6 |

Two new rules would win 6% of a job on these tunnels, and lose a little on a real network. Neither was built. A bundle of remote
splits is now a quarter of the usual size, which costs one line.

## Backups

A round ends with its last task, and nothing bounded that but the death of its machine. Among 500 machines one is always slow, and a site
that waits for it looks slow to its peers, who then start a whole standby. Now a bundle that is late (1.5 times the round's mean and a second)
runs a second time once cores are idle, and the first output counts. Attempts are deterministic, so the coordinator need not know.

- The loser is left to finish. It keeps its slow machine from taking more work.
- A hot partition is late by nature, and runs twice for nothing. Hence at most one backup for every ten machines, and none in small sites.
- The first version backed a bundle up again when its backup was lost. A task that kills its JVM could so have gone through
  the machines without ever coming on probation. Its first test showed that.

## Four sites

The first request for 32 machines was refused, and charged a third of the ration for small runs. So 8 and 50 machines a site got one sitting each, and
the same commit then ran on 250, with no chance to tune between them. All three ran from the scripts at the first try.

- **We had braced for the wrong things.** No connection, pulse or DataNode timed out in the logs that we kept (three heads, and site a's executors), and no machine failed to start.
  All connecting to all shows only as a first quarter of reduces that took 15 s in the first job and 9 s in the second.
- **The 70% bar got harder as the small site got faster.** One site had kept 82% of its speed from 7 to 49 workers. Half an hour later, on newer code and other
  machines, seven workers were twice as fast, and the share was 65%. At 249 it is 62%.
- **The slow disk hit a task that has no backup.** The last task is alone in its round, so there is no mean to be late against.

## Two takeovers without a fault

At 250 machines the first job was clean. In the second and third with small splits, the standby took over 14 s in: one map had a vote from one site and,
8 s later, none from the other. Both sites were equally fast, and ended their maps within a second of each other. It had not happened at 50.

We first blamed the longer search for local splits, which we had added with just this danger in mind. A model with the real planner, 249 machines and the run's task
times (`MapOrderTest`) showed the fault only once its bundles' speeds varied, and then showed that the search was not the cause. Bundles were sized for 2 s, about 57
maps, but a machine's memory held 41. The rest were handed back after waiting through two bundles, and queued again for a machine that holds them.

| In the model; three seeds | Greatest gap between two sites' votes on a map, s | The maps take, s |
|---|---|---|
| As it ran | 8.4 to 9.3 | 16.7 to 17.3 |
| Search half as far | 8.0 to 8.6 | 16.4 to 16.7 |
| Bundles shrink to what fitted | 6.2 to 6.5 | 14.0 to 14.6 |
| Bundles of 1 s | 4.2 to 5.2 | 14.0 to 15.3 |
| **Both** | **4.0 to 4.8** | **14.2 to 15.3** |

Bundles of 1 s for good would double the blocks of a long job, as an older test pointed out. A peer's allowance grows with the job's time, so bundles may too:
they last 1 s for a round's first 16 s, and 2 s from 32 s on. In a round as short as ours that is a sixth more blocks, whose cost the model does not have.
The machines had been given back by then, so none of this has run on them. The target's own maps, of 667 MB, are never bundled.

### The margin was too thin

Three seeds had looked safe. We then ran 20 sites for each row and compared all 190 pairs, with wider speeds. Waits are in allowances, so over 1 is a takeover.

| In the model: machines' speeds differ by | Longest wait for one map, median and worst | Pairs over 1 | Lag of the *number* of agreed maps, worst |
|---|---|---|---|
| 1.6 times, with the planner as it ran | 1.04, 1.31 | 155 | 0.58 |
| 1.6 times | 0.53, 0.65 | 0 | 0.36 |
| 1.6 times, and four machines are 4 times slower still | 0.53, 0.66 | 0 | 0.35 |
| 2 times | 0.56, 0.72 | 0 | 0.31 |
| 2 times, and four are 10 times slower still | 0.62, 1.01 | 1 | 0.36 |
| 3 times | 0.73, 0.93 | 0 | 0.46 |
| 3 times, and four are 10 times slower still | 0.78, 1.14 | 3 | 0.41 |
| 4 times | 0.94, 1.15 | 43 | 0.46 |

No planner makes the worst of 90,000 waits small. The last column is steady, even for the planner that failed, so the standby now judges by that.

| Rule | Against it |
|---|---|
| A longer least allowance | A trickling site may add only 10 s to a small job |
| Count each site's votes | A liar can vote on maps that its peer has not reached, and nobody can check them yet |
| Count agreed maps, and nothing else | A site that withholds its first map is replaced only after the last |
| **Count agreed maps, and give any one map three allowances** | A map that is withheld early is noticed 16 s later, or 80% of the time so far |

A liar's best move is still to withhold the last map, and that is noticed exactly when it was: no other map is left to make up the number.
On one host with real processes (two machines a site, 90,154 maps, a load of 130 to 170) nine runs without faults had no takeover. Two machines cannot show this drift, so that proves little.

This does nothing for [the cold site](takeover-timing.md#false-alarms-counted) that was 8 s behind its peer on two shared cores. It was late by the number too, and to the standby
it looks just like a site that trickles. An operator whose sites start that unevenly can raise `timing.allowance`.
