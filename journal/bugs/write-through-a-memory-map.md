# A write through a memory map kept a file's stamp

## How it showed

With the store on tmpfs, an amount was corrected through a memory map after `prepare`. `adopt` bound the former bytes, which no site had any more, and the job certified their result.

The review of commit 4742309 reported it.

## The cause

The time of change was trusted on every local file system. A write through a map moves it only when the page faults. On tmpfs a page faults once. On ext4 it faults again after
it has been synced, but only the reader of a file's first range synced it, and the ranges are read in any order.

## The fix

- A local file has a trusted stamp only if its device is mounted as ext3, ext4 or XFS. NFS and FUSE may answer from a cache, and an overlay can lie on anything.
- Every reader syncs the file before its first read, and first lets the clock tick if the file has only just changed.
- A write sets the time when it begins, and may go on for long. So every reader also waits for the inode's lock, by one direct read. If that is not possible, nothing is remembered.
  That read needs a second open. At first it went by name, so a named pipe in the file's place hung it, and a link led it out of the store or to another inode's lock.
  It now goes through `Fence`, and counts only if it found the same inode.
- A digest is still noted under a stamp that is not trusted, but only so that a site whose copy differs can name the file. Without that, `DatasetsIT` failed on tmpfs.
- The stamp includes the kernel's boot ID, since a power cut can keep a file's new bytes and lose its new time.

## The test

In `HashMemoryTest`: `aWriteThroughAMemoryMapIsNoticedOnAFileSystemThatDoesNotStampIt`, `aWriteToAPageThatWasDirtyWhenItsRangeWasHashedIsNoticed`,
`aWriteThatHadBegunBeforeTheListingIsWaitedFor` and `onlyDisksThatStampEveryWriteAreTrusted`. `ReopenedFileTest` has the second open.
It also shows, as expected to fail, what is left of any open: Java cannot open a file without blocking, so a pipe that takes its name just after the last check holds the thread.

## What it costs

On any other local file system, which includes every store that a cluster shares by NFS, `adopt` and `derive` read everything again, and each `prepare` maps everything again. The job
still reuses the maps. The same holds once after a machine's restart. Each range or task that reads a new file syncs it, and reads 64 KiB past the cache.
