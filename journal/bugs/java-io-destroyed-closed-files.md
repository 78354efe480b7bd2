# A driver's `java.io` destroyed files that a cluster would have kept

**Found by** the model that wrote [the first fix](download-emptied-its-source.md). It was two known issues.

**How it showed.** A driver opened the target of a download before its source, and the file was empty for good. Or it wrote a local `total`, and read that in place of the `total` of its default file system.

**The cause.** Both file systems are one disk, and the adapter saw only Hadoop's calls.

**The fix.** The `hadoop` and `try` commands start with a Java agent (`FileCalls`, `JdkHooks`). It puts a call in front of the JDK's methods that open, create, delete or rename a file.
If the driver's code is nearer on the stack than Quorate's, the old bytes go to the trash first (`Originals`). The driver's call then goes on.
The command is refused, and the old file put back, only if the default file system later wants that file and it differs. An upload, a deletion or a job's output at that path ends the watch, as it ends the old file on a cluster.
The repeat of a killed command inherits the copies, or it would take an emptied file for the original.

| Option | Verdict |
|---|---|
| Copies beforehand | Not built: a driver can name any file |
| Rewriting the calls in the driver's classes | Not built: it needs a list of every method that may write, in the JDK and in Hadoop |
| A security manager | Java 24 has none |
| Refusing the write itself | Not built: many a driver rewrites a local file and uploads it again |
| Showing each side its own version | Not built: listings, jobs and the disk that is left at the end would all need the second name |
| **An agent, and a refusal at the next use** | Chosen |

A driver for Hadoop's local runner writes a file with `java.io` and gives it to a job, which no cluster would find. That still runs. Its next run finds the file there, like any input,
so a mark in Quorate's home remembers that a driver had made it.

**What it costs.** The first overwrite of a file waits for a copy. A deletion makes a hard link, or a copy if the home is on another disk. Appends and renames copy nothing.
A driver that overwrites last night's report now gets a warning, and the trash grows. A driver for the local runner whose file is left from an earlier release is refused until that file is deleted once.
The names of the JDK's private methods are those of Java 17 to 25. On a Java that lacks one, drivers are refused.

**What is left.** Native code and other processes are not seen. `DriverJavaIoTest.norDoesAProgramThatTheDriverStarts` is expected to fail.

**Tests.** `DriverJavaIoTest`, with sixteen ways to change a file, and the drivers that must still run.
