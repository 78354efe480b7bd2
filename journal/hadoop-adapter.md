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

Counters rest on f+1 sites that each confirmed every task. After a late takeover there may be only one. Giving zeroes then would send a
driver that loops on a counter the wrong way, so asking throws. The cure is to put the totals into the statements, which was not done.

## A mistake

The adapter's classes are on the command's classpath and Hadoop's are not. The step that makes the command's class archive loads every
class of ours, so it failed, silently, and all commands started more slowly until 97956d4.
