# Measurements before the release

This was the manual's page on performance at `21b7c9c4`. Each figure belongs to the commit that it names.

A night of 16 GiB is certified in about **8.5 s** from submit without faults, for **13.4 core-seconds a GB** at all four sites together. From files on disk, so with
the hashing of the input, that is **11.9 s** and **18.6 core-seconds a GB**. When a site goes dark at the worst moment, it takes **14.2 s** from submit.
The strongest unvoted peer is as fast from files as Quorate is from submit, and takes a fifth of the CPU.
These figures are from [Stripes](#stripes). [What the fixes cost](#what-the-fixes-cost) has later ones, from a busy host: 9.8 s without faults, and 14.2 s with a site dark.
Unless another commit is named, the other figures above [At scale](#at-scale) are from `c8fbba8`, with the former
engine and one stripe, and run from submit.

    testing/bench/run                                      # all but the sweep: some two hours, on 32 cores
    testing/bench/run dark garbage --size 2G --cores 2     # some scenarios, on 8 cores; --help lists them
    testing/bench/run sweep --only '.*(none|statement.*)'  # inputs, assignments, victims and moments; --trace shows where the time goes
    testing/bench/run --report --results testing/bench/results/main-number.txt

Each run generates new data, lets the contenders take turns, and checks every answer against the generator's. A time runs
from the Java client's call to submit until it has verified the receipt. CPU is that of every process at every site, and
bytes are counted by the links. Every run's figures are in [testing/bench/results](../testing/bench/results), with the command and the commit.
The scenarios were measured a few at a time; all in one command, they have run only [at a tiny size](../testing/bench/results/every-scenario-tiny.txt).
The benchmark needs 42 GiB of free disk, and checks that first. If it fails or is interrupted it says why, keeps the figures so far, and removes its
processes and data. After a `kill -9`, the next run removes them.

## The setting, and how far to trust the figures

A virtual machine with 32 AMD EPYC cores, JDK 17. The **standard setting** is 16 GiB in the page cache, and four sites pinned
to 8 cores each, with Spark clusters of two machines, 80 ms and 200 Mbit/s, and every check and sync on. Each command first touches 88 GiB of the memory
(`--touch 88G`): a new virtual machine's pages are slow at their first use, and [whoever meets them pays](the-second-job.md).

The machine's host has other tenants, and the same job's CPU time can change by 40% within a minute, so **compare figures only within a
row or table**. Figures are the median of three runs, then the best and worst. Not counted as CPU: the client, what a killed process
used, and each executor's [rehearsal](warming-up.md), about 18 core-seconds once after its start.

## What the fixes cost

`a217e8e3` in turn with `4742309`, the commit before the fixes, in the standard setting ([fixes.txt](../testing/bench/results/fixes.txt)). There were three turns each.
No run failed, every answer was right, and nothing was tuned.

**The host was busy, and not evenly.** The machine's processors waited 562, 773 and 1,396 s for it in the turns of `4742309`, and 68, 359 and 52 s in those of `a217e8e3`.
That favours `a217e8e3`. The raw file also has a quieter sitting with an earlier commit, in which `4742309` itself took only 12.7 s with a site dark.

| Seconds | `4742309` | `a217e8e3` | Ratio | Core-seconds a GB: before, after |
|---|---|---|---|---|
| **Dark in place of its first statement** | 18.9 (14.7 to 21.8) | **14.2 (11.8 to 15.8)** | 0.75 | 21.7, 19.7 |
| No fault | 10.8 (10.3 to 13.9) | 9.77 (8.34 to 10.2) | 0.90 | 15.4, 15.0 |
| Streaming, a lab's first job | 10.6 (10.2 to 13.9) | 13.1 (12.1 to 13.3) | 1.23 | |
| Streaming, its second job | 9.81 (9.52 to 9.91) | 12.5 (9.75 to 13.0) | 1.27 | |

- **These runs do not show that the fixes made the settlement job faster.** Over all six turns, the time with a site dark mostly rises with the wait for the host. The noise could also hide a cost.
- **Without a fault, each task still runs twice.** The links carry 0.047% of the intermediate data, against 0.042%.
- **The streaming job probably takes 2 to 3 s longer.** The medians differ by that much, but the ranges overlap. Its tasks now run in [a sandbox](../docs/operating/security.md#a-tasks-sandbox), get their input through a pipe, and
  [are traced](../docs/guide/streaming.md#files-that-you-did-not-ship). These three were not timed apart, and no Hadoop job was timed.

The streaming job sums 512 MiB of rows by key with `cut`, `tr` and `awk`, at two sites. Its time is that of the whole `quorate submit` command, and its answer is compared with a local `awk`'s.
The machine had bubblewrap and strace. The settlement job runs in the executor's JVM, so it uses no sandbox.

To repeat this, install bubblewrap and strace. It takes about 25 minutes:

    for commit in 4742309 a217e8e3; do
      mkdir ../$commit && git archive $commit | tar -x -C ../$commit && ../$commit/bench/run --help  # builds it
    done
    script=$PWD/testing/bench/one-turn
    for turn in 1 2 3; do
      for commit in 4742309 a217e8e3; do (cd ../$commit && echo $commit && "$script"); done
    done

## Stripes

`6356e9a` in turn with `2e777a8`, the reference, which has no stripes and the former engine ([stripes.txt](../testing/bench/results/stripes.txt)). `testing/bench/copy-to` gives the reference the same benchmark,
and so the same faults. The victim is the site that used most CPU without a fault. Three runs each, in the standard setting:

| Seconds | Reference | Four sites share the stripes (default) | `--sharing-sites 2` | `--stripes 1` |
|---|---|---|---|---|
| No fault | 7.72 (7.64 to 8.63) | 8.46 (7.94 to 8.87) | 9.67 (9.65 to 11.2) | 9.24 (8.77 to 9.90) |
| **Dark in place of its first statement** | 15.7 (14.8 to 18.0) | **14.2 (13.2 to 14.2)** | 16.3 (15.7 to 16.5) | |
| Dark in place of its last statement | | 12.8 (12.7 to 13.0) | | |
| Garbage in the last round | 16.2 (14.2 to 16.5) | 12.0 (12.0 to 12.7) | | |
| With `--replicas 3`, dark at 70% | | | | 10.2 (9.58 to 11.9) |
| Quarter-end, no fault | 8.80 (7.53 to 9.64) | 8.91 (8.88 to 9.57) | | |
| Quarter-end, dark in place of its last statement | 17.4 (16.8 to 20.0) | 13.7 (11.4 to 15.9) | | |
| Quarter-end, garbage in the last round | | 12.8 (12.7 to 13.4) | | |
| Storm, no fault | 8.40 (7.99 to 10.8) | 7.72 (7.67 to 7.92) | | |
| Storm, dark in place of its last statement | 16.2 (15.4 to 18.4) | 12.1 (11.5 to 12.8) | | |
| Storm, garbage in the last round | | 10.7 (10.6 to 11.2) | | |
| Core-seconds a GB without a fault: from submit; with the hashing | 6.61; 10.5 | 13.4; 18.6 | 8.29; 13.3 | 7.85; 12.8 |

| Bar, as a multiple of the reference | At most | Measured | |
|---|---|---|---|
| The worst of dark and garbage, ordinary night | 0.65 | 0.88; dark alone 0.90, garbage alone 0.74 | **missed** |
| The same at quarter-end | 0.75 | 0.79 or more | **missed** |
| The same in a storm | 0.75 | 0.75 or more | **not shown**: the first statement was not tried on these two nights, and was the worse on the ordinary one |
| No fault | 1.0 | 1.10 | **missed** |
| CPU with the hashing | 1.25 | 1.77; with two sharing sites 1.27; with one stripe 1.22 | **missed** |
| Any one liar, against the fault-free time | 2.5 | 2.7 for one that withholds its votes or statements (20.8 s), 2.5 for one that stalls, 1.9 for one that lags and errs | **missed** |
| Links | 0.1% | 0.013% without a fault; at worst 0.052% | met |
| No takeover without a fault, or at a site that is 20% slower | | None | met |

The liars, the slower site, word count and sort had two runs each, in an earlier sitting at `54ff198`. On 1 GiB, word count has one stripe and takes 4.1 s, against 4.2 for the reference.
Sort takes 2.8 s and 43 core-seconds a GB, against 2.4 and 24. With a site dark it takes 6.9 s, against 8.1.

**One stripe with `--replicas 3` survives a dark site sooner than stripes do, for about the same CPU**: 10.2 s and 12.8 core-seconds a GB, in runs that lost a site.
Four busy sites on one machine slow each other down, which separate providers would not. With half of the machine idle, stripes took 0.78 of the reference's time with a site dark.
[The journal](stripes.md#measured) says where the seconds go, and [target-shaped.md](../docs/internals/target-shaped.md) has the figures on separate machines.

## The current engine

Spark's scheduler and shuffle at `d5e80da`, in turn with our former engine at `b15408f`, in the standard setting ([engines.txt](../testing/bench/results/engines.txt)).
[The journal](spark-stages.md#the-decision) has the same comparison with many tasks and on separate machines.

| | Spark's, s | Ours, s | Ratio | Core-seconds a GB: Spark's, ours |
|---|---|---|---|---|
| No fault, twelve runs | 9.54 (7.81 to 10.9) | 9.40 (7.10 to 10.2) | 1.01 | 7.95, 7.96 |
| No fault, from files on disk | 12.7 (11.4 to 14.0) | 12.9 (11.1 to 13.5) | 0.98 | 12.7, 13.1 |
| The first job | 11.8 (10.4 to 12.6) | 11.5 (9.91 to 12.5) | 1.03 | 9.55, 9.77 |
| **Dark in place of its statement** | 16.5 and 26.9 | 21.2 (19.0 to 21.6) | 1.02 | 12.0, 11.6 |
| Dark in place of its last vote, and the standby has never run a job | 20.5 (17.5 to 22.2) | 17.7 (17.1 to 21.0) | 1.16 | 13.2, 10.8 |
| Garbage from 80% on | 18.5 (15.0 to 20.5) | 15.2 (14.1 to 17.4) | 1.22 | 16.6, 10.8 |

Spark's has only two runs with a site dark at its statement, because in the third command the cut came too late three times. In two of the three turns the machine's host
took four and eight times as much time from Spark's commands as from ours. In the one quiet turn, the last three rows were 16.5 against 21.2, 17.5 against 17.1, and 15.0 against 14.1.

The checks against errors that all sites share had a cost before that. Without a fault, they took the former engine from 7.4 s and 6.3 core-seconds a GB to 8.5 s and 7.3, and from files on disk from 10.0 s and 10.1
to 11.8 s and 12.2. With a site dark it went from 16.5 to 16.7 s ([shared-errors.txt](../testing/bench/results/shared-errors.txt)).

## The main number

At `c8fbba8`, in the standard setting ([main-number.txt](../testing/bench/results/main-number.txt)). The victim alternates between the two active sites, and percentages are of the fault-free time. Unless the
row says otherwise the standby has run the same job before. It always finds its input in the page cache.

![Time to a certified result, by fault and moment](../testing/bench/results/main-number.svg)

| Fault | Seconds | Core-seconds a GB | Links, % of intermediate data |
|---|---|---|---|
| None | 8.48 (7.94 to 8.61) | 6.97 | 0.005 |
| Dark at 10% | 10.7 (10.4 to 11.3) | 10.7 | 0.033 |
| Dark at 50% | 13.2 (12.7 to 14.0) | 9.78 | 0.006 |
| Dark at 80% | 15.3 (14.2 to 17.0) | 9.35 | 0.007 |
| Dark in place of its last vote | 15.8 (15.2 to 17.8) | 9.23 | 0.007 |
| **Dark in place of its statement**, the last thing needed of it | **16.6 (15.4 to 16.9)** | 10.0 | 0.007 |
| **Dark in place of its last vote, and the standby has never run a job** | **17.5 (17.3 to 18.3)** | 10.7 | 0.007 |
| None, in turn with the rows below | 8.16 (7.43 to 8.45) | 6.85 | 0.005 |
| Garbage from 10% on | 10.3 (9.16 to 11.6) | 10.7 | 0.034 |
| Garbage from 50% on | 12.3 (10.7 to 12.5) | 10.5 | 0.006 |
| **Garbage from 80% on** | **13.3 (13.1 to 14.4)** | 11.1 | 0.007 |
| Garbage in the last task only | 13.2 (13.0 to 14.2) | 8.43 | 0.006 |

All twelve fault-free runs of that file took 7.09 to 8.63 s, with a median of 8.0 s and 6.8 core-seconds a GB.
The worst case is one run, about a second of silence, and a second run. The standby that never ran a job was killed, restarted and left to
rehearse; one that is needed in the ten seconds after its start was not measured. To buy time ([why neither is the default](standby-or-replica.md)):

| | No fault, s | No fault, core-seconds a GB | Dark in place of its last vote, s |
|---|---|---|---|
| A standby | 7.31 (7.09 to 8.03) | 6.19 | 17.5 (17.3 to 18.3) new; 15.8 warm, from the table above |
| `--deadline` of 1.6 runs | 9.77 (7.64 to 10.2) | 9.27 | 11.6 (11.0 to 11.7) |
| `--replicas 3` | 8.17 (7.86 to 8.76) | 10.2 | 7.68 and 9.60 |

In the third run with three replicas, the other two had certified the job, at 8.26 s, before the victim was cut off. The benchmark sets such a run apart.

## Against the peers

A peer gets one site's cores, three times its heap and the same collector and huge pages. It runs in local mode in one JVM that stays warm, and does not
vote, sync, or order the settlement report. All run the built-in job's own parser. A peer starts from the files, so the fair row for Quorate is the
one that includes `dataset adopt`, in which all four sites hash the input ([why both](what-a-user-pays.md)).
An ordinary night in the standard setting, at `2e777a8`, whose runtime is that of `e646862` ([reference.txt](../testing/bench/results/reference.txt)):

| Contender | Warm runs, s | First run, s | Core-seconds a GB |
|---|---|---|---|
| **Quorate**, all sites, from files on disk | 11.6 (11.1 to 12.9) | 12.8 | 11.0 |
| Quorate, all sites, from submit | 8.87 (8.48 to 10.3) | 10.2 | 7.26 |
| Spark, with records packed into byte blocks; it cannot spill | 8.61 (8.47 to 8.80) | 11.3 | 3.55 |
| Spark RDD | 20.0 (19.1 to 20.2) | 24.4 | 8.66 |
| Spark SQL | 21.3 (21.1 to 21.6) | 28.2 | 9.28 |
| Hadoop | 28.3 (26.8 to 29.0) | 31.1 | 12.2 |

So that runtime took **1.35 times the time and 3.1 times the CPU of the strongest peer**. It took 0.58 of Spark RDD's time, and 0.90 of Hadoop's CPU.

### From submit only, at `c8fbba8`

These figures leave out the hashing, and the strongest peer ([peers.txt](../testing/bench/results/peers.txt)). A first run is a single one, and Quorate's comes after its warm-up, which the peers do not have.

![Quorate and its peers](../testing/bench/results/peers.svg)

| Night | Contender | Warm runs, s | First run, s | Core-seconds a GB |
|---|---|---|---|---|
| Ordinary | **Quorate**, all sites | 8.00 (7.08 to 8.80) | 10.4 | 6.59 |
| | Spark RDD, by payment | 19.5 (18.5 to 19.5) | | 8.62 |
| | Spark RDD, by set | 22.3; the slower keying gets one run | 25.0 | 9.56 |
| | Hadoop, by set | 26.8 (25.6 to 28.4) | 31.3 | 11.6 |
| | The floor: read, and SHA-256 | 1.81 (1.81 to 1.86) | 2.18 | 0.82 |
| Quarter-end | **Quorate**, all sites | 8.71 (8.05 to 9.86) | 11.2 | 7.19 |
| | Spark RDD, by payment | 20.5 (19.9 to 23.2) | 24.6 | 8.79 |
| | Hadoop, by payment | 30.7 (30.5 to 41.5) | 34.2 | 12.4 |

On an ordinary night Hadoop was no faster by payment in [one run at `ec12934`](../testing/bench/results/peers-ordinary.txt). At quarter-end, keying by set gives one task
30% of the work, and was not run for these two.

Quorate's second job is still slower than its third, by 0.7 to 0.8 s. In [earlier contests](../testing/bench/results/peers-1d70c22.txt), at `1d70c22` and `bf90932`, it missed the bar;
[the memory was not touched first](the-second-job.md) then. The medians' ratios have hardly moved since: they were 0.41 and 0.44.

**Spark SQL then parsed with a regular expression, and ran at 2 GiB only** ([spark-sql.txt](../testing/bench/results/spark-sql.txt)), since at 16 GiB it took 79.0 and 83.7 s at `1d70c22`. Its keyings tied on the ordinary night; at quarter-end, by payment was faster.
At this size Quorate's round trips count for more, and it takes 0.67 to 0.70 of RDD's time: **the bar of 0.5 is not reached on a night so small**.

| 2 GiB, warm | **Quorate**, all sites | Spark RDD, by payment | Spark SQL, by payment |
|---|---|---|---|
| Ordinary, s | 2.03 (1.94 to 2.09) | 3.04 (3.00 to 3.22) | 12.2 (11.6 to 12.4) |
| Quarter-end, s | 2.06 (1.90 to 2.08) | 2.94 (2.78 to 3.40) | 11.8 (11.8 to 12.0) |
| Ordinary, core-seconds a GB | 9.23 | 9.33 | 39.7 |

**Cold**, every process is started anew before each run, and its start is not timed. Quorate's executors have rehearsed. An ordinary night, with the peers keyed by set:

| Size | Contender | Seconds | Core-seconds a GB |
|---|---|---|---|
| 16 GiB ([cold.txt](../testing/bench/results/cold.txt)) | **Quorate**, all sites | 9.48 (8.60 to 10.4) | 8.10 |
| | Spark RDD | 24.6 (23.1 to 26.6) | 10.6 |
| | Hadoop | 30.1 (29.9 to 31.3) | 12.8 |
| 2 GiB | **Quorate**, all sites | 2.92 (2.67 to 3.16) | 15.5 |
| | Spark SQL | 17.2 (16.8 to 17.2) | 47.0 |

## The bars

Standard setting, unless the row says otherwise. A bar is judged on the median. Each limit follows from the fault-free runs that took turns with it.
The runs are in the files above, and in [nights.txt](../testing/bench/results/nights.txt), [overheads.txt](../testing/bench/results/overheads.txt) and [lagging.txt](../testing/bench/results/lagging.txt).

| Bar | At most | Measured | |
|---|---|---|---|
| Site dark at the worst moment: 2 x + 10 s | 27.0 s | 16.6 (15.4 to 16.9); the worst run at any moment, 17.8 | met |
| The same, with a standby that never ran a job | 24.6 s | 17.5 (17.3 to 18.3) | met |
| Garbage at the worst moment: 2 x + 10 s | 26.3 s | 13.3 (13.1 to 14.4) | met |
| The same with `--replicas 3`: 1.15 x + 2 s | 10.4 s | garbage 9.41 (8.18 to 10.7); dark 7.68 and 9.60 | met; **the worst run was over** |
| Ordinary night against the fastest peer | 0.5 x | From files on disk, at `2e777a8`: 1.35. From submit and against Spark RDD it was 0.41 | **missed** |
| Quarter-end against the fastest peer | 0.5 x | From submit and against Spark RDD, 0.42 | not measured against the strongest peer |
| CPU of all sites against Hadoop's | 0.75 x | With the hashing, at `2e777a8`: 0.90. Without it, 0.57 | **missed** |
| CPU of all sites, core-seconds a GB | 20 | 6.59 (5.92 to 7.54) | met |
| Quarter-end; a storm: 1.2 x the ordinary night | 9.48 s | 7.15 (6.93 to 7.23); 7.26 (6.89 to 7.37) | met |
| f=1 against f=0, 128 maps: 5% + 1.5 s | 8.37 s | 7.93 (7.68 to 8.10) | met |
| The same, 20,000 maps | 10.6 s | 9.92 (9.80 to 10.3) | met |
| 80 ms against 0 ms, 1 GiB in 100 maps: 2 s more | 2.96 s | 1.27 (1.26 to 1.31) | met |
| The same, 10,000 maps | 3.38 s | 1.56 (1.48 to 1.61) | met |
| The last map corrupt, and voted on only after all reduces: 1.2 x + 1 s | 10.2 s | 8.31 (8.04 to 9.05) | met |
| A machine killed; paused: 2 x + 15 s | 30.4 s | 13.8 (13.5 to 15.6); 20.5 (20.0 to 20.6) | met |
| Input 10 x the engine's memory: 1.5 x; heaps of 819 MiB | 10.7 s | 7.27 (7.25 to 7.47), or 1.02 x | met |
| A tiny job, p50 | 1.5 s | 0.61 (0.61 to 0.62) | met |
| p99 with 16 at once and a site dark | 5 s | 0.85 (0.80 to 0.86) | met |
| Silence is noticed by all | 10 s | 4.67 (4.32 to 4.69) | met |
| Without faults, attempts for each task | 2 | 2.00 in every run that counted them | met |
| Links, with any of these faults | 1% | at worst 0.04% | met |
| A trickling site: 2.5 x + 10 s | 30.4 s | 15.6 (15.3 to 15.8) | met |
| A site 20% slower causes no takeover | | none in three runs | met |
| Links with damaged input | 1% | at worst 0.007% | met |

The lab at 0 ms had run fewer jobs than the one at 80 ms and used more CPU, so the difference between them, 0.2 to 0.3 s, flatters the links.
The corrupt map had one flipped bit, which changes one reduce of 128; a map that is wrong throughout costs them all, as garbage from 50% on does.
With two machines a site, one that is lost mid-shuffle is half the site: a paused one cost 3.2 to 3.3 attempts a task, so a standby took over, and a killed one 2.3 to 2.4.
With a tenth of the memory each task's data is still small, and the shuffle stays in the page cache; a reduce that spills to a disk is in [the page of that time](scale-with-the-former-engine.md).

## Word count and sort

1 GiB each, and otherwise the standard setting ([jobs.txt](../testing/bench/results/jobs.txt)).

| Job | Contender | Warm runs, s | First run, s | Core-seconds a GB |
|---|---|---|---|---|
| Word count | **Quorate**, all sites | 4.04 (3.73 to 4.95) | 5.76 | 47.0 |
| | Spark SQL | 9.72 (9.20 to 10.0) | 15.4 | 64.3 |
| | Spark RDD | 15.3 (15.1 to 18.9) | 20.4 | 103 |
| | Hadoop | 27.7 (25.5 to 38.1) | 33.7 | 185 |
| Sort | **Quorate**, all sites | 3.10 (2.56 to 3.38) | 2.94 | 27.1 |
| | Spark SQL | 3.21 (3.07 to 3.74) | 4.62 | 18.8 |
| | Spark RDD | 3.73 (3.34 to 4.31) | 4.63 | 23.5 |
| | Hadoop | 9.87 (9.03 to 10.5) | 10.8 | 32.3 |

Word count takes 0.42 of the fastest peer's time, and less CPU at two sites than that peer at one. **Sort only draws level with Spark SQL**, for 1.4 times its CPU:
each site hashes every byte three times, as a segment, as a part, and when the part is read back. The sort ran after word count, in the same JVMs.

## Two trade-offs

Both sides of each were built, and measured on an ordinary night, a quarter-end and a storm. These are the ordinary night's medians, at `c50f172` with the changes that
the files name ([spreading.txt](../testing/bench/results/spreading.txt), [layout-fast-disk.txt](../testing/bench/results/layout-fast-disk.txt), [layout-slow-disk.txt](../testing/bench/results/layout-slow-disk.txt)).

| Choice | Kept | The other | |
|---|---|---|---|
| [Spreading the hot set](heavy-sets-or-payments.md), 12 GiB | by payment, 7.31 s | heavy sets by a sample, 7.26 s | A tie; but at 4,000 partitions the sample leaves one partition 1.9 times the mean |
| [Bundles](layout-and-slow-disks.md), 2 GiB, page cache and a modelled slow disk | many maps, 3.34 and 6.33 s | one map, 4.68 and 9.21 s | |
| Compression, likewise | none, 3.34 and 6.33 s | LZ4, 3.72 and 5.16 s | A machine compresses while it waits for its disks |
| Layout under LZ4, likewise | rows, 3.72 and 5.16 s | columns, 4.06 and 5.15 s | |

## Where the time goes

Without faults 6.59 core-seconds a GB are 57 at each active site, or 7.1 s of the 8.0; a tiny job's 0.61 s of round trips is most of the rest. So the time is CPU, at four
times the floor. A warm executor's profile, near `97956d4` and so before the last changes to the reduce, on a busy Xeon:

| Where | Share |
|---|---|
| Read and check the input | 7% |
| Find lines, parse, emit | 31% |
| Sort and combine | 11% |
| SHA-256 of the segments | 7% |
| Write shuffle files | 5% |
| Serve and fetch blocks | 5% |
| Reduce: gather, merge, match | 26% |
| The JIT compiler | 5% |

## Against the baseline

`testing/bench/run versions --against CHECKOUT` lets two versions take turns, each through its own command line, so these times include the client's start. The
baseline's Spark clusters do not start ([baseline.md](baseline.md)).

| 16 GiB, 8 cores a site, embedded ([command-line.txt](../testing/bench/results/command-line.txt)) | First job, s | Later jobs, s | Core-seconds a GB |
|---|---|---|---|
| The baseline, `46fc7f4` | 16.0 | 11.5 (10.9 to 13.2) | 7.68 |
| `c8fbba8` | 12.4 | 8.43 (7.66 to 8.65) | 6.18 |

That is 0.73 of the baseline's time and 0.80 of its CPU, and the ranges do not overlap. The baseline was still getting faster from job to job; in the last turn the
ratios were 0.70 and 0.78.

The main number has moved little since [`bf90932`](../testing/bench/results/main-number-bf90932.txt): 17.0 s then and 16.6 s now with a site dark, 14.9 and 13.3 s with garbage. Those
are different sittings, and the earlier did not touch the memory first, so no gain in the code follows from them.

| Gain | What it cost |
|---|---|
| [A head start for the standby](takeover-timing.md): about 3 s with a site dark | A few wasted tasks after a false alarm |
| [No Spark scheduler](without-sparks-scheduler.md), since undone: four fifths of the driver's CPU | More of Spark's internal calls; its pages show no jobs |
| [Rehearsal](warming-up.md): about a tenth of a first job | About 18 core-seconds and 320 MB at each executor's start |
| Huge pages: about 5% of the tasks' CPU | Memory is taken in steps of 2 MB |
| [The kernel's changes](kernel-speed.md) | Listed there, one by one |

## At scale

The target's shape has been run once, at `5343366` with the former engine, at a 120th of its size: four sites of 250 virtual machines, with 505 GB at each, 91,405 maps and 4,000 partitions. It was certified in
**38 to 55 s**, and in **73 s** with a site cut off in the shuffle. Workers had one core, and their network is a tunnel that uses that core; speeds vary between machines and
between days. [the page of that time](scale-with-the-former-engine.md#measured-8-50-and-250-machines-a-site) has the machines, every run, and how to repeat them.

![MB/s for each core at 8, 50 and 250 machines a site](../docs/images/scaling.svg)

| Bar | At 250 machines a site | |
|---|---|---|
| 17 MB/s a core without faults; aim for 50 | 36.7, 47.3 and 54.1; with splits of 128 MiB, 77.8 to 87.0 | met; the aim in one run of three |
| 8.5 with a site lost | 27.8 | met |
| The right answer with corrupt machines at two sites | Right, at 50.9 | met |
| Links under 0.1% of the intermediate data | At most 0.035%; at 8 machines, 0.099% | met |
| With large splits, 70% of the speed for each core at 8 machines | 84.5 against 136.1, by medians: 62%. What has been saved since on one host would make that 64% | **missed** |
| No takeover without faults | Two in seven runs, both with small splits. Mended since, in the planner and in the standby's rule, but not run on machines | **missed** |

Nearly all of the loss lies between 8 and 50 machines; from 50 to 250 it is 5%. One run of each with large splits, in seconds at site a:

| Machines | Until the maps end | A core's time in maps | The reduces | A core's time in them | The rest | In all |
|---|---|---|---|---|---|---|
| 8 | 8.6 | 6.1 | 5.5 | 5.1 | 0.8 | 14.9 |
| 50 | 10.4 | 6.6 | 9.3 | 7.9 | 2.0 | 21.7 |
| 250 | 10.7 | 6.8 | 10.0 | 8.2 | 2.9 | 23.6 |

"The rest" has a round of subtotals from 50 machines on, and may include the last of the reduces: the log counted a backup as a task of its own.

### The bottlenecks, in the order met

| | Seen | Now |
|---|---|---|
| 1. Millions of tiny blocks, connections opened one by one, three calls to the NameNode for each map | On paper | A holder sends its small blocks as one; the others are gone too |
| 2. Spark's scheduler | On one host: a tenth of a site's CPU | It was left out for that run, and is in use again |
| 3. The first maps ran far from their splits | One site of 50: 6 s of remote reads | Mended |
| 4. Each round waits for its slowest machine | On paper | Late bundles get a backup |
| 5. The maps end with a few seconds of remote reads | 50 and 250 machines | Left: a model promised 6% |
| 6. A reduce costs 1.6 times as much at 250 machines as at 8 | The table above | It gets 3,812 blocks in place of 125. The second merge and most copies are gone: [on one host](many-blocks.md#what-it-comes-to) it costs 25% less. Not run on machines, where the executor accounted for 3 of its 8 s, and the tunnel's process for 1.3; the rest is in the guest's kernel or the hypervisor, and was not told apart |
| 7. Sites ran their maps in too different an order | 250 machines: the two takeovers | Shorter bundles early in a round, and a standby counts agreed maps. In a model only |

The control plane was no limit: a head used one of its eight cores, and 94% of an executor's Java samples were in tasks ([the profiles](../testing/bench/results/former-engine-4x250.txt)).
[journal/many-machines.md](many-machines.md) has the options and the wrong guesses.

### To 60 TB

| | |
|---|---|
| **Measured** | The target's numbers of sites, machines, maps and partitions, and so its votes and its 40 to 50 MB between sites. Blocks of its size. 28 to 87 MB/s a core, on 2 GB a core. Single tasks of its size, on one core |
| **Assumed** | That 16 cores of a machine do 16 times as much as one. That a disk gives 1 GB/s also on reads of 55 KB. That 10 Gbit/s inside a site never limit |
| **Not like the target** | It has 15 GB a core: its shuffle goes to the disks, and its reduces of 5 GB are read in slices. Ours stayed mostly in memory |

At the measured 84.5 MB/s a core, the night would take 3 minutes. It will not: a machine would have to read 1.35 GB/s from a disk that gives 1. Disks set the pace, and
[the simulation](scale-with-the-former-engine.md#simulated-the-whole-night) that counts them gives **about 5 minutes without faults and 10 with a site dark at the worst moment**, against 15 and 30. That page says which of its
figures are measured. What the large run
adds is that the engine, HDFS and the voting keep up with that number of machines and tasks at two to three times the pace that is needed. It says nothing of the disks.
