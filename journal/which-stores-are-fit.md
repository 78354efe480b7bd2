# Which stores are fit?

## The problem

The store knew HDFS by the class `DistributedFileSystem`. Through `viewfs://` that test failed, and four things were skipped in silence: the true length of an open file,
the sync of every block, the watch on replicas, and the look for lost blocks. A review had 100 of a file's 1,000 synced lines bound and certified.
`webhdfs://` and any wrapper would do the same, so one more class test would mend only the example.

## Options

| Option | Result |
|---|---|
| Also test for `ViewFileSystem` at each use | Not built. A view wraps every file's status, so the blocks stay hidden, and other wrappers remain |
| A list of allowed schemes | Not built. It refuses object stores that we have not met, and `fs.hdfs.impl` can put anything behind `hdfs://` |
| Hadoop's capability flags alone | Used for one question, whether files have blocks. No flag says that a listing lags, and a wrapper can hide them all |
| Resolve a view with `resolvePath` | Built first. It asks the NameNode, so a site could not start while its HDFS was away; the reproduction's own `lab up` showed that |
| **Resolve a view from its mount table, then try the file system** | Chosen |

The trial writes one file, syncs it twice, and lists it while it is open. HDFS reports a block's length at its first sync only, hence two.
A file system passes if it lists both bytes, or shows no file yet, as an object store does. It runs once in each process, before the first write or the first listing of a delivery.

## What it costs

One small file for each process. A view whose store spans several mounts is refused, since the file system beneath would not show the inner mount's files.
A fallback or merged link is not looked through, so an HDFS behind one is refused by the trial, and the operator must name it directly.
