# A driver's upload emptied its own input

**Found by** a model that compared Hadoop drivers with a real cluster, from outside.

**How it showed.** `copyFromLocalFile("in/amounts", "in/amounts")` cut the user's file to no bytes, and the job committed an empty result. HDFS gives 700.

**The cause.** A cluster gives a driver two file systems, and Quorate maps both to one disk. Hadoop's copy opens the source and then truncates the target.
The same cause has other forms, which nobody had reported: `delete(in)` before the upload, `delete(in)` after the job, `copyToLocalFile(out, out)`
followed by `delete(out)`, a copy by hand through two streams, and a folder that is copied into itself without end.

**Options.**

| Option | Verdict |
|---|---|
| Refuse a copy whose source is its target | It mends the example alone. The usual `delete` before the upload has destroyed the file by then |
| A copy-on-write layer for the default file system | Outputs must end up on the disk, where drivers read them with `java.io`, so the layer would have to be merged at every job |
| Refuse to delete any file that was there before | Nearly every driver deletes its last output |
| Remember files by inode | A number that `java.io` has freed is used again at once, so sound drivers would be refused now and then |
| Remember which file system has used each path, and keep what is in doubt | Chosen |

**The fix.** `SharedDisk` has the rule, and sits beneath both file systems, where every call passes. A file that the other side has used is not destroyed.
A file that neither has used goes to a trash folder, as in HDFS, and comes back if the other side looks for it. `Overwrite` writes beside the old file,
so a copy onto itself reads the whole source, even through `java.io`, and changes nothing.

**What it costs.** The trash grows until the user empties it, and lies in Quorate's home, so a file on another disk is copied there. A driver that was written for the local
runner, and reads a file through one file system and deletes it through the other, is now refused; a cluster would not have found the file. So is one that
uploads under the same name and later deletes the upload. What a driver deletes with `java.io` is not seen.

**Tests.** `DriverFileSystemTest`, and `AgainstYarnIT`'s case `files-upload`, which runs the same driver on HDFS and YARN.
