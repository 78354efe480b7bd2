# Files and settings that a Hadoop task does not get

Date: 2027-01-05
Status: built
Problem: A task that missed a side file, wrote one, or relied on an ignored setting gave the same wrong result at every site.
Options: Hadoop's own settings; a SecurityManager; an agent; a mount namespace; rewriting classes as they load.
Result: Classes are rewritten, one policy decides, and a refusal is remembered. Settings are checked against an allow-list.

## How we knew

A review ran jobs that test `fs.exists`, call `globStatus` or catch an exception, and they committed without their file. The adapter
threw at most an exception, which the task could catch, and it did not look at `java.io` at all. To see the whole class, the
acceptance tests' `SideFiles` has a job for each route to a file. Of its first 44 jobs, the old adapter passed 39 in `try`,
and failed the other five only because their output varied. Now each fails with the path.

## Seeing every access

The options were weighed by reasoning; only the last was built.

| Option | Why not, or why |
|---|---|
| `fs.SCHEME.impl` for more schemes | It misses unknown schemes, `new Configuration(false)`, a task that sets `fs.file.impl`, and `new RawLocalFileSystem()` |
| A SecurityManager | It sees all of the JDK, but is gone in JDK 24, and cannot give a thread a working directory |
| An agent that changes the JDK's classes | It sees all of the JDK, but depends on its internals, and needs a flag on every JVM, a unit test's included |
| A mount namespace for each task | A missing file is then missing quietly, which is the defect itself |
| Rewriting classes as they load | The same code runs at a site and in `try`. It cannot see native code. For reflection, see [unshipped-files.md](bugs/unshipped-files.md) |

The job's classes are rewritten where a `File`, `Path` or `URL` passes to the JDK or Hadoop. The check is at the use and not at
`new File`, since `new File(splitPath).getName()` is common and harmless. The rule is by type with a list of exceptions, so a method
that nobody thought of is checked. Four of Hadoop's classes get calls at the start of a few methods. That is safe because the job ships
the very Hadoop that the adapter was built with, and if one of them is loaded too early, no task runs.

To see whether the rewriting breaks code, the 30,396 classes of some of the engine's libraries (Guava, Jackson, Scala, Apache Commons and
others) were put through it and verified. It changed 714, and none failed; 773 could not be linked, for lack of other jars. That took 4.5 s on a busy
host, or 0.15 ms for each class, and a job pays it once for each class in each JVM.

## A name that is absent

`if (!scratch.exists()) create(scratch)` is harmless, and `if (rates.exists()) read(rates)` is the defect. At the moment of the call they
look the same. So an absent name in the task's own folders is noted, and fails the task only if the task ends without having made it.

A cluster discards what `java.io` leaves in the working directory, and the local runner keeps it, as does a cluster for a relative path
on its default file system. We cannot tell which the author expects, so a file that is left there fails the job. A streaming command's
folder is still discarded quietly: scratch files there are usual, and a command has a separate, checked folder for side output.

## Settings

A list of settings to refuse had been in use for streaming, and lacked `mapreduce.map.env`. Now a changed setting of the framework must be known
to be honoured or harmless. For a Java job, "of the framework" means that `mapred-default.xml`, `MRJobConfig` or `MRConfig` names it. A rule by
prefix would refuse misspelt settings, which Hadoop ignores too, and the library's, which work. A streaming job has no Hadoop
to ask, and runs none of its library, so there the rule is by prefix.

## What failed

- Defining `Configuration` first loaded the unchanged `FileSystem`, to verify it. Every job failed, as intended, until the order was changed.
- `try` let a task open a cached file by the submitter's path, which a site refuses, because it shipped the original. It now ships a copy.
- Refusing secret keys refused ordinary jobs now and then: Hadoop adds its shuffle key, on another thread, to credentials that copies
  of a configuration share.

## What stays open

The list is in [docs/hadoop.md](../docs/guide/hadoop.md#files-that-a-task-uses). A streaming command is
[traced](bugs/name-computed-by-a-command.md) instead.
