# A driver's rename overwrote a part

**Found by** a model that compared Hadoop drivers with a real cluster, from outside.

**How it showed.** A driver moved two jobs' parts into one folder, and took the next free name whenever `rename` returned false. The second part replaced the
first, and a third job's total was 600 where a cluster gives 700.

**The cause.** The default file system passed `rename` to the local one, which has the rules of POSIX.

**The fix.** `DriverDefaultFileSystem.rename` has the rules of HDFS. Reading Hadoop's general code for `FileContext` suggested a second loss: a rename of a file onto itself with
`OVERWRITE` deletes the target first. That now throws, as on HDFS.

**What it costs.** A driver that renames into a folder which does not exist now gets false, as on a cluster.

**Tests.** `DriverFileSystemTest.theDefaultFileSystemRenamesOntoNoFile`. `AgainstYarnIT`'s case `files-calls` makes 33 copies, moves, renames and deletions
of files and folders on a real HDFS and here, and compares each answer and the tree that is left.
