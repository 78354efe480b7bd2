# What a Hadoop task is shown

## The problem

At 21b7c9c4 the adapter imitated Hadoop's local runner, where tasks share the driver's disk and working directory. To do so in any JVM it rewrote the job's
classes and seven of Hadoop's, replaced the JVM's handler of `file:` URLs through `Unsafe`, and searched the job's code to decide how much of a path to show.
Each tester found another way round, and the known issues had three rows of wrong results. The same detectors failed correct jobs: an optional include, a cached
file that was opened for writing, a native decompressor.

The cases were then run on Hadoop 3.5.0 with HDFS and YARN. The cluster gave another answer than Quorate for a bare dataset's name (1,300, and 700 here), for a
class with a computed name that qualifies a path (100, and 1,300), and for a reader that searches its split's text (-700, and 700). For the scheme `file:` and for `user.dir`
it gave Quorate's answer, so those tests had expected the wrong thing.

## The decision

A cluster's task has two places for files, and the local runner has one. The adapter now shows the two.

| On a cluster | Here |
|---|---|
| HDFS is the default file system, with the driver's working directory | `TaskFileSystem` is, by a default resource. Hadoop's own `makeQualified` then gives a split's path, whoever calls it |
| HDFS has all of the submitter's files | It has the split's files, the cached files, and what the task makes. Any other path fails the task, since the cluster may have it |
| The local disk is the node's, and the working directory the container's | They are the child JVM's. Nothing watches them |
| A split has its whole path | So it has here. The working directory and the folders between jobs are parameters that a repeat need not match |
| The driver finds the input on its default file system | A dataset shows in the driver's working directory. One method decides that, for `FileSystem`, `FileContext` and the job's inputs |

## Options

| Option | Result |
|---|---|
| Keep the rewriting, and mend each case | A needed file and an optional one are the same call, so each mend moved a case from "wrong" to "stops" |
| The prototype: no rewriting of the job, but Hadoop's classes still patched, and the local file system as the default | It gave the cluster's answer in these cases, and ended three documented behaviours in silence |
| Mount the task's folder at the driver's path, so that `File.getAbsolutePath` still matches | Not built. `user.dir` would match too, which changes 1,300 into 100 where the cluster gives 1,300. It also needs a sandbox |
| A `SecurityManager`, which sees both opens and `getAbsolutePath` | Not built. Java 24 has none |
| A link for each of the submitter's names, whose access time shows a look | Not built. It sends the folder's listing to the sites, collides with scratch names, and fails with `noatime` |
| **Two file systems, and a check at submit for jobs that count on one** | Chosen |

## What still reads the job's code

The plan was to read none of it. But the manual had promised three things that a cluster does not do: `File.getAbsolutePath` matches a split's path, a cached file opens by
the submitter's absolute path, and a missed local file fails the task. Without rewriting, nothing sees those calls as they run. A job that relies on one would have changed its answer in silence.
So `TaskCode` collects the strings and calls of the methods that a task may reach, and `SubmitCheck` refuses on them. It follows methods, not classes, since a driver and its
mapper often share a class. It also still says whether the job's name and user are part of its identity; if it misses such a use, the task fails.
No path and no byte that a task sees depends on it. What it misses gets the cluster's answer.

It cannot tell which branch of a method will run. The comparison with YARN first had all its probes in one `switch`, and so every case would have been refused. They are now apart.
That comparison also found a glob for Hadoop's `Path` taken for a computed local name, so constants that become a `Path` are now matched only whole.

## The prototype's faults

- **`by-glob` gave 700 for 100.** The prototype was right, and its harness most likely let the shell expand the pattern. Then the driver takes the first file for all its input, and the
  second for the text to look for. With `try`, both the prototype and 21b7c9c4 give 100 if the pattern is quoted, and 700 if it is not.
- **A temporary file through `FileSystem` failed.** A task's files now lie in a folder of its own, by their whole paths. A path in `java.io.tmpdir` is the local one, as before.

## What it costs

- A task fails if it looks for a file on the default file system and then makes it, unless the path holds the job's ID. The release and the first draft excused that, but a task that falls back on a
  default of its own then gives 1 where the cluster gives 7. On a cluster a fixed scratch name would be shared by all tasks anyway.
- A repeat from another folder, with the same bytes at the same relative paths, gets the result that was computed with the first folder's paths, and a warning. Before, it exited with 3 if the tasks looked at paths.
- The sites learn the driver's working directory for every job with local input.
- A job is refused if its tasks name a file that the submitter happens to have, or make a scratch name absolute that is also an input's. One setting lifts that.
- Hadoop's cache of file systems is off in tasks. It would add a shutdown hook, and so keep every retired copy of Hadoop's classes alive.
- A first draft copied the cached files once for each child JVM, to make them read-only. The sandbox lets a child write only to its two folders, and those are in memory, so they stayed links.

## One spelling for driver and task

At first only tasks had the new default file system. A driver qualified a path as `file:`, and a mapper that compared it with its split's gave 600 for -600. `submit` searched settings and cached files for such paths, and a compressed list got past it.

| Option | Result |
|---|---|
| Tasks see `file:` | A mapper that tests for that scheme gives 100 where the cluster gives 1,300 |
| The driver's disk is `quorate://driver/`, which keeps it apart from datasets | Given up before it was built. Hadoop adds the default authority to any path of that scheme, so `quorate:/books` would lead to the disk |
| **The driver's default file system is `quorate:` too, and a split has the path that the driver gave its input** | Chosen. The search is gone |

So `quorate:/data` may be the local `/data` or the dataset `data`. It is the dataset if there is one, unless the driver has reached the path without a scheme. An input that both have is refused, and
a driver that clears the place of its output `quorate:/data` deletes nothing. A dataset that is named bare now shows below the driver's working directory in tasks too, as on a cluster.
