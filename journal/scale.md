# Reaching for the target's shape

Status: What it says of the planner is superseded by [spark-stages](spark-stages.md). The code is in the history, at `d44eaab`.

We went from cheap to dear: many tiny tasks on one host, single tasks of the real size, the whole night in simulation, and then separate
machines. The results are in [the page of that time](scale-with-the-former-engine.md). This page has what was in the way, in the order that we met it. Figures are from
a shared and overloaded machine unless they say otherwise.

## What did not break

We expected the coordinator to give way first, and it did not. The first try at 90,000 maps and 4,000 partitions committed in 10 s. So did
900 disputes, a restart, 89,000 files, and one reducer for all segments, each at its first try. The one trouble was that the maps were over in
seconds, before a script could kill anything among them; the restart is therefore measured on slowed tasks.

## 1. A reducer's merge missed the caches

A reduce of 45,000 segments of the target's size cost 12 core-seconds for each GB that it read, four times what the
[earlier measurements](sort-and-segments.md) on 55 segments gave. Each record came from another of thousands of places in memory. Now a reducer with
more than 256 segments merges them in batches as they arrive, into memory, and merges the batches at the end.

| 25,000 segments, 1.16 GB; three runs | Core-seconds |
|---|---|
| One merge of all that memory holds | 13.9 to 14.5 |
| Batches of 256 | 9.2 to 9.8 beside the row above; 7.7 to 9.5 under a profiler, beside the row below |
| **Batches of 64** | **6.4 to 6.6** |

It costs one more copy of each record, which is why small jobs are left alone. The last reduce, whose 4,000 segments have the same keys, gained nothing.
The batches have since given way to [a sort in slices](many-blocks.md#the-second-merge).

## 2. The planner looked at every machine for every map

Reading the planner with 250 machines in mind showed a pass over all of them for each map that it considered, to learn whether any live machine
held the split. Four machines could never show it. A set of the usable hosts mended it.

| Planning 90,000 maps | Before | After | The work itself |
|---|---|---|---|
| Maps of 15 s | 28 to 34 s | 2.3 to 2.6 s | 338 s |
| Maps of 0.1 s | 21 s | 1.0 s | 2.3 s |

## 3. One machine fewer started a standby

In the simulated night, a site with 249 machines made a third site run the whole job. Its peer voted on the first 4,000 maps after about 20 s,
when it was only starting the last 16 of them; they took 17 s, and the allowance was then 8 s. Earlier runs had equal sites or short tasks.

A task's timer is now at least the time of one split at 17 MB/s: 39 s at the target, and no change for splits of 128 MiB or less. We also thought of taking the
job's first vote as the measure of a task. That would cover jobs that are slow for their size, but would let a trickling site hold a job of
few waves for several runs; it was not built. Preferring local splits also reorders maps between sites, but by at most 615 places in 4,000 cores.

## 4. Left as they are

- **The last reduce is serial**: 6.4 GB on one core, 76 of the simulated 850 s, and twice that after a takeover. A middle round removes most of it,
  and large nights [now get one by default](heavy-sets-or-payments.md#the-last-task). The simulated night does not use it.
- **A second wave of reduces** starts a standby near the end, as long as partitions equal cores. The wave costs time; the standby, only work.
- **Corruption that is spread evenly** puts a quarter of a site in quarantine, 62 machines, for no gain: 1,254 s instead of 850.
- **A site that answers but never finishes** costs 2.4 runs, which is 34 minutes when a run takes 14.

## Standing a federation up

[The bundle](../docs/internals/separate-machines.md) has no agent and no remote shell: each host runs one command, by whatever means its operator has.

- An empty disk cannot tell a new federation from a replaced machine. So the first journal has a command of its own, and `start` never writes one.
- A Spark master turns away a worker that comes from the port of one that it still thinks alive, as after a loss of power. A worker's port
  therefore follows the clock, within a fixed range.
- **A wrong guess:** that Hadoop syncs the image that it writes when it formats a NameNode. It does not. The first real loss of power left all four
  sites with an empty image, and their output unreadable. Killing processes on one host had shown nothing. The folder is now synced before it is used.
