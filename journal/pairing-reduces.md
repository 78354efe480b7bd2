# A few more reduces than cores

Date: 2027-01-05
Status: in use
Problem: 4,000 partitions on 4,000 cores leave no slack. A site that lacks one machine ran 16 reduces in a second wave, and took a third longer in the simulation.
Options: fewer partitions by default; a spare slot in each Spark worker; two reduces side by side in one Spark task.
Result: side by side. In the simulated night a missing machine now costs under 1%, where it would still cost 17%.

## The options

| Option | |
|---|---|
| Fewer partitions by default | Not built. It does nothing for an explicit `--partitions 4000`, or for a site of another size. The default is part of a job's identity, so it cannot follow the machines that are up |
| Workers that offer 17 cores and have 16 | Not built. It gives the right schedule without any code, but only a provider can set it, and every map would then have a seventeenth less memory |
| **Pairs** | Spark has no fraction of a core, so a few of its tasks compute two reduces on two threads. Each is an ordinary run with its own ID, so the planner's bookkeeping is unchanged. A block of Spark's shuffle may now hold two of ours |

A stage gets pairs only if they save the whole second wave with one pair on a machine at most: for 4,000 reduces, down to 236 machines of 250.

## Figures

| | Without pairs | With |
|---|---|---|
| The simulated night with one stripe, all machines | 384 s | 384 s |
| The same, one machine short | 449 s | 384 s |
| A real engine on three cores, settling 2 GB: the first reduce round with 3 partitions | 0.81, 0.63, 0.56 s | 0.84, 0.79, 0.85 s |
| The same with 4 partitions | 1.10, 0.81, 0.77 s | 0.82, 0.96, 0.72 s |

The real runs are of two labs, one after the other, on a crowded host, so only the figures within one column compare: the fourth partition cost 30% more without pairs, and nothing with them.
They were bound by CPU. **Pairs have not run where disks set the pace.** The simulation overstates the second wave, since it lets those reduces share disks that fall idle under them;
their computing alone would make the night 8% longer. Half of the old loss of a third had already gone with the reduces' spills.

When four sites share six stripes, a site has only 2,001 reduces, and needs no pairs. When two sites do, each has 4,002, and needs them even with all its machines.

## Wrong guesses

- We first gave each of a pair half of a task's memory. But maps cut slices to fill up to 72% of a whole task's, so every pair would have spilled, on disks that all other reduces wait for.
  Each now gets 16/17 on 16 cores, and three quarters on three. Smaller machines get no pairs: on one core a pair computes no sooner than a second wave.
- Neither run of a pair can write until both have read their input. If one waited for the memory of the other's child JVM, both would hang. So a pair's children never wait, and have the usual heap.

## What it costs

- Both of a pair are reported when the later one ends. If that is later by more than the task limit, the earlier one is taken to be stuck, and runs again alone.
- Spark deals the first tasks of a stage to different executors only if those have a free core. Beside another job, several pairs can meet on one machine.
