# Hadoop jobs on the kernel

## The problem

A Hadoop job assumes things that a vote cannot live with: that the order of a key's values does not matter, that a combiner may run
whenever a buffer fills, that a SequenceFile may carry a random marker. And it assumes things that our engine does not give: a JVM and
a working directory for each task, and any comparator. The main job must pay for none of this. So the kernel gained only two branches
for each task, for a mapper that reads its own split and a reducer that pulls its keys, and all else is in `hadoop`. The options below
were chosen by reasoning, unless a figure is given.

## Comparators

| Option | |
|---|---|
| A comparator in the kernel | Its sort and merge live on byte prefixes. Every job would pay for the indirection, or there would be two kernels |
| A form of the key whose byte order is Hadoop's | Free, but only possible for known types |
| Sort again in the reduce | Any comparator, for a second sort |

The last two are used: `Text`, `IntWritable`, `LongWritable` and `NullWritable` in their natural order take the first way, all else the
second. Ties go by the key's bytes, then the value's. The second sort's batches are 32 MiB whatever the machine has, so that even a
comparator that contradicts itself, as `a - b` does on overflow, gives one order everywhere. The same sorter feeds the combiner, which
runs once for each map and partition. It counts equal pairs instead of storing them, which is probably why counting tokens is the
adapter's best case.

## Whose Hadoop

The engine has Hadoop's jars, for its store. Using them would save shipping 50 MB, but a job's result would then depend on what a site
has installed, and Hadoop's static state (default resources, cached file systems, registered comparators) would be shared between jobs,
and with the store. Shared static fields have certified a wrong answer before. So the jars are shipped files: part of the job's
identity, uploaded once, and loaded afresh for each job. The price is that each job starts Hadoop cold at the sites.

The same goes for the user's classes between tasks. `static Text word` is common, and harmless on a cluster. A loader for each job
would be quicker, but would turn that into a race, and a static total into a wrong answer that two sites can share. Each task has its
own. What that costs in compilation was not measured apart.

I expected the discarded loaders to be the leak, through Hadoop's statistics thread and its maps by class, and dealt with those first.
After eleven Hadoop jobs a heap dump showed three loaders that are kept on purpose, and one held as a network thread's context loader.
The real leak was another: the JDK's cache of jar URLs kept each job's deleted 19 MB jar open. Engines now turn that cache off.

## Cached files

The tutorials open a cached file by its bare name, in the task's working directory. A thread has none. A JVM for each task would
give it, for a JVM's start and a cold Hadoop in every task. Links in the engine's own directory would be shared between jobs. So, only
in a job that has cached files, the user's classes are rewritten as they load: the name that is given to `new File` and its like is
looked up first. Native code that opens such a name is not covered.

## The driver, and the job's identity

Hadoop's `ClientProtocolProvider` gets the job. The `job.xml` that Hadoop writes holds the host, the user and a staging path, and
Hadoop refuses an existing output before it asks for an ID, which would make every repeat fail. So the adapter copies the
configuration when Hadoop connects, and shows Hadoop a job without input or output. What is left after dropping defaults, places and
the job's name is the identity. Two places needed more: each link of a `ChainMapper` holds a serialised configuration of its own, often
a copy of the job's with its paths; and the folder between two jobs often has a random name, so the second job sees it as `job-1`.
Other input paths stay as they were typed, since joins tell their inputs apart by them. A conflict on a repeat is better than a join
that silently goes wrong.

Jobs run one at a time, so that their numbers repeat. A driver that submits independent jobs together loses that overlap.

The statements vouch for the counters; see [counters.md](counters.md).

## Against the local runner

`scripts/compare-hadoop` runs each job of the tests' catalogue on both, alternately, on new data each round, and compares every part's
records and the counters; all were equal. Times are seconds for the whole command, the download included: the median of three, and
the worst. The runner has two tasks at once and polls every 20 ms; a site has two cores. **The machine was busy**, with a load of 35 to
90 on 32 cores, so differences of a second or two mean little. The adapter was that of 98a972b.

Four sites, 80 ms apart, 96 MiB. The last column is one run, with every map of one active site corrupted.

| Job | Local runner | Quorate | One site corrupting |
|---|---|---|---|
| tokens, with a combiner | 12.3 (46.9) | 10.2 (13.5) | 16.7 |
| regex | 4.8 (7.6) | 5.7 (6.0) | 7.1 |
| field selection | 6.5 (7.3) | 6.2 (6.8) | 8.9 |
| secondary sort | 6.7 (6.9) | 6.4 (7.3) | 10.1 |
| reduce-side join | 6.1 (6.7) | 6.0 (6.0) | 6.2 |
| two jobs: regex, then by count | 6.3 (6.4) | 9.3 (9.4) | 9.8 |
| no reducers, a cached file | 3.9 (4.9) | 7.2 (7.3) | 8.3 |
| tokens from gzip | 16.2 (24.5) | 9.7 (16.9) | 15.3 |
| two jobs, through SequenceFiles | 17.7 (20.8) | 18.3 (18.9) | 19.0 |
| chained mappers (8 MiB, one run) | 8.4 | 8.4 | 11.2 |

On short jobs Quorate is slower, by up to 3.3 s: connecting, binding the ID, voting, downloading, and starting Hadoop at the sites too
do not depend on the input. To see the adapter with less of that, the quick jobs again on one site without delay, at 248 MiB:

| Job | Local runner | Quorate |
|---|---|---|
| regex | 9.1 (9.5) | 7.0 (7.7) |
| secondary sort | 15.2 (17.8) | 11.2 (11.8) |
| no reducers, a cached file | 8.5 (10.8) | 8.4 (12.8) |
| two jobs: regex, then by count | 11.5 (14.1) | 9.1 (9.5) |

The job without reducers gains nothing, and should not: Hadoop writes its output straight to a file, while ours is sorted, shuffled,
hashed, stored and downloaded.

These tables favour Quorate. Its input was already at the sites, and Hadoop's jars too, and its engines were running while the local
runner's JVM was new. And in a prototype the local runner was four times slower until its maps were kept from asking for file statistics,
which nothing here prevents. So they show what a user of either would wait, and not that the adapter's own work is quicker.

Since they were made, a job without reducers keeps its order; see [same-answer-as-hadoop.md](same-answer-as-hadoop.md). At 5f2e325, with
64 MiB on four sites and a load of 55 to 135, two rounds gave equal records, and Quorate was the slower in all six pairs:

| Job | Local runner | Quorate |
|---|---|---|
| no reducers, a cached file | 3.7, 4.5 | 5.8, 7.2 |
| regex | 3.6, 5.4 | 4.9, 6.6 |
| secondary sort | 4.5, 6.2 | 5.8, 6.9 |

## Where a short job's time went

I expected the cold Hadoop at the sites to be most of that gap. A log of class loading, with times, showed otherwise. This is one regex job of 4.5 s,
on 64 MiB and 80 ms links, at a load of about 100:

| Stretch | Seconds | What was done |
|---|---|---|
| The JVM and the command line's parser | 0.56 | Only the command that is named is built, for every command |
| Hadoop starts in the driver | 0.54 | Its classes are in the command's archive: about 0.2 s less CPU |
| Finding the dataset and its manifest | 0.32 | Asked for while Hadoop starts; the manifest is fetched once, not twice |
| Hashing 50 MB of jars, and asking which are missing | 0.29 | Hashed while Hadoop starts, once for all of a driver's jobs; a site is asked once |
| Binding the ID | 0.25 | |
| The job, to its commit | 1.87 | In another run, starting Hadoop at a site took 0.24 s of this |
| Output and counters | 0.27 | The counters come from the first site that has them |
| Exit | 0.37 | The driver's `System.exit` left the connections open, and a JVM waits 0.3 s for threads in native code. They are closed first |

The host was too busy to time these changes one by one. On the path of each record, a profile of token counting pointed at locks in the
streams that serialise and restore keys. One is gone, and a key is restored only when it changes; that gain was not measured apart.

Keeping Hadoop's classes loaded between jobs would save that 0.24 s and some compiling. It was not built: a task can change Hadoop's static state,
two sites would carry the change into the next job alike, and the vote would certify it.

## On equal cores

The earlier tables let the runner's threads use the whole host. `scripts/compare-hadoop` now gives it four cores, and the whole lab, with its two active
sites, its links and the client, eight. Those were kept free, but the host's load was 9 to 209, and its disk and memory were shared.
Seconds for the whole command, the download included: the median of three, and the worst. A site has four cores, and so has the
runner, which runs four tasks at once and polls every 20 ms. *Near* is four sites with 1 ms and 10 Gbit/s between them and the client; *far* is
80 ms and 200 Mbit/s. Each side has its input already, and the sites have run a job before. All records and counters were equal.
The host was busy, so differences under a second mean little. [Every run](../testing/bench/results/hadoop-adapter.txt) is from `testing/scripts/compare-hadoop`, at 26156dd.

| 512 MiB | Local runner | Near | Far |
|---|---|---|---|
| tokens, with a combiner | 37.4 (40.2) | 17.9 (19.8) | 17.0 (20.2) |
| regex | 9.5 (10.6) | 7.7 (8.8) | 7.3 (10.6) |
| field selection | 17.9 (24.2) | 9.2 (12.2) | 10.7 (11.6) |
| secondary sort | 16.1 (17.9) | 9.6 (10.6) | 10.0 (11.3) |
| reduce-side join | 10.3 (11.2) | 5.4 (5.5) | 5.9 (5.9) |
| two jobs: regex, then by count | 9.3 (9.7) | 8.1 (8.1) | 9.3 (9.8) |
| no reducers, a cached file | 13.4 (13.5) | 6.5 (6.9) | 13.4 (14.0) |
| tokens from gzip | 37.1 (37.7) | 19.8 (20.6) | 26.4 (39.3) |

| 64 MiB | Local runner | Near | Far | Far, a site corrupting every map (one run) | The runner's defaults (one run) |
|---|---|---|---|---|---|
| tokens, with a combiner | 9.0 (9.8) | 5.2 (5.4) | 6.5 (6.6) | 8.9 | 21.4 |
| regex | 3.6 (4.0) | 3.4 (4.1) | 4.1 (4.3) | 5.2 | 6.2 |
| field selection | 5.1 (5.7) | 3.5 (3.6) | 4.7 (5.1) | 5.1 | 11.1 |
| chained mappers | 12.9 (13.2) | 10.6 (12.0) | 11.7 (13.5) | 19.3 | 91.6 |
| secondary sort | 5.0 (5.1) | 4.6 (4.7) | 4.3 (5.1) | 5.6 | 6.0 |
| reduce-side join | 4.0 (4.5) | 3.0 (3.1) | 3.4 (3.9) | 4.4 | 6.1 |
| two jobs: regex, then by count | 3.9 (4.0) | 4.3 (4.9) | 6.0 (6.8) | 7.7 | 11.1 |
| no reducers, a cached file | 3.0 (3.1) | 4.5 (5.3) | 4.9 (6.0) | 5.2 | 6.1 |
| tokens from gzip | 8.0 (8.9) | 5.4 (5.8) | 5.1 (5.5) | 10.3 | 16.0 |
| two jobs, through SequenceFiles | 8.2 (8.5) | 8.0 (8.9) | 11.3 (13.4) | 13.1 | 21.4 |

The sums of the medians, in seconds:

| | Local runner | Near | Far |
|---|---|---|---|
| Eight jobs, 512 MiB | 151 | 84 | 100 |
| Ten jobs, 64 MiB | 62.5 | 52.4 | 62.0 |

The runner ran beside only one of the two labs in each round, in turn. 1 GiB was not run, for lack of disk, nor the chained mappers and SequenceFiles at 512 MiB.
Uploading the input is not timed.

What stays slower is short jobs that write much or come in chains. A job without reducers writes 370 MiB from 512, which takes
7.8 s on two links of 200 Mbit/s. A second job's input must be held by three sites and bound as a dataset, which adds about nine round trips.

Far away, gzip took 18.8, 39.3 and 26.4 s. Of three more runs, two had a takeover with no fault, and took 33.7 and 24.2 s against 17.4: in this setting a
standby takes its cores from the active sites. One site had voted on a map and the other had not, an allowance later. The likely cause is that a gzip file's
first map does all of its work while its other maps are empty, and an empty one waits behind a long one at one site only. That is not mended.

## A mistake

The adapter's classes are on the command's classpath and Hadoop's are not. The step that makes the command's class archive loads every
class of ours, so it failed, silently, and all commands started more slowly until 97956d4.
