# A digest was remembered for a file that had been swapped

## How it showed

A bank's folder was swapped for a correction while `prepare` or `dataset hash` ran, and swapped back before it ended. On HDFS the same was done with one file. `adopt` then bound
the withdrawn correction's digest, and the job certified its result from the kept maps.

The review of commit 4742309 reported it.

## The cause

The stamp came from a listing before the reads and from one after them. Renaming a folder, or a file on HDFS, changes no stamp, so both listings showed the original.

## The fix

A `Stamp` has an identity and a version. Each reader of a file without a digest reports the identity of the file that it has open, and the digest is remembered only if
all of them had the listed one. On a local disk that is the inode, read in the open folder. HDFS is read by the inode's path, since its streams look blocks up by path again.
An object is read under its ETag. If `adopt` itself finds that it has read another file or version than the listed one, the site refuses.
A local version has the two times and not the inode's number. Each machine may number the files of a FUSE mount differently, and a site of several would then refuse every `adopt`.

## The test

`SurveysEngineTest.aCorrectionThatIsTakenBackWhileItsPreparationRunsIsNotBound`, `HashingPlanTest`, and `HashMemoryTest.onlyTheFileThatWasListedConfirmsItsStamp`.

## What it costs

`prepare` no longer reads new files ahead, because that thread opens files of its own. On a slow disk its maps wait for each read. Each open on HDFS or an object store takes one more request.
Behind an HDFS router, and in a snapshot, nothing is remembered. Digests that earlier versions remembered are not used.
