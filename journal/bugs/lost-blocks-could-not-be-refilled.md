# A site whose HDFS had lost its blocks could not be refilled

## How it showed

Both DataNodes of a site got new disks, and its NameNode stayed. Repeating `put` exited 0 with a warning, and the site never became a holder again. The check from outside found it.

The developers found it while they checked earlier fixes.

## The cause

The NameNode still listed the manifest. Reading it failed with another exception than a damaged manifest gives, so the site said "try again" and not "send it again". Purges failed for the same reason.
With that mended, each lost file still cost about 20 s of HDFS's retries, which is as long as `put` waits for the last site.

## The fix

A blob or part that cannot be read counts as damaged, in the one class that reads them. A file of up to 1 GiB fails at once if the NameNode knows no replica of any of its blocks.

## The test

`SiteFilesTest.aManifestThatCannotBeReadIsAskedForAgain` and `LostDisksIT`.

## What it costs

A file is no longer retried for 20 s when the NameNode has given up all of its DataNodes. A larger file, or one that has lost only some blocks, still takes those retries, so a refill of such files may need several repeats.
