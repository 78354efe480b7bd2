# A driver's `java.io` missed a local file that its default file system had cleared

**Found by** the model that wrote [the agent](java-io-destroyed-closed-files.md), by looking for the same mistake in the other direction. It was shown in unit tests only.

**How it showed.** After `fs.delete(late)`, `new File("late").exists()` was false, so a driver that uploads that folder if there is one left it out. After `fs.create`, `java.io` read the new bytes. A cluster's local disk has the old ones.

**The cause.** Only the looks of Hadoop's local file system were checked against the trash.

**The fix.** The agent tells of those of `java.io` too, and they are refused. The file is not put back, since a repeat would then find it beside its successor.
Exempt are files that the default file system had read, the looks of `mkdirs`, and paths at which this driver is known to take the two file systems for one.

**What it costs.** A driver that clears a folder of one name on both sides, and lists it with `java.io` to do so, is refused while old files lie there.

**What is left.** The files in a folder of parts are exempt too, since many a driver clears its output's place and then looks at it. `DriverJavaIoTest.notEvenIfThatIsNamedLikeAPart` is expected to fail.

**Tests.** `DriverJavaIoTest.javaIoIsNotShownWhatTheDefaultFileSystemHasDoneToALocalFile`, and those after it for drivers that must run.
