# A driver's download emptied its source

**Found by** a model that tried to break [the rule for a driver's files](holes-in-a-drivers-shared-disk.md), from outside.

**How it showed.** `FileUtil.copy(fs, path, new File(path), ...)` left an empty file, and a job on it was certified.

**The cause.** The default file system and the local disk are one. The JDK truncated the file under Hadoop's open stream, by a call that the adapter does not see.

**The fix.** The default file system reads a copy, which lies in the trash (`Snapshots`). A download then writes the same bytes back, and a driver that is killed leaves the copy.
A file that has changed while it was open is judged at its next use, or when the driver ends; not when the stream closes, since the writer may not have flushed. If it differs, the command is refused and both versions are kept.

| Option | Verdict |
|---|---|
| A stream that fails once its file has shrunk | Not built: the bytes are gone by then |
| Refusing `FileUtil.copy` by its name | Not built: drivers write the same loop themselves |
| A hard link | Not built: it is truncated too |
| **A copy at each open** | Chosen. Input formats are exempt while a job is submitted, since they may open every file for its footer. The last copy is used again while its file is unchanged |

**What it costs.** A driver's first read of a writable file waits for a copy of all of it, and needs the room in Quorate's home. That was not timed.
If another process rewrites a file in place while a driver reads it, that version goes to the trash.

**What was left.** A driver that opened the target first, or wrote after the stream was closed, still destroyed the file. [An agent](java-io-destroyed-closed-files.md) now sees those calls.

**Tests.** `DriverFileSystemTest.aDownloadToAJavaFileOfTheSameNameChangesNothing` and those after it.
