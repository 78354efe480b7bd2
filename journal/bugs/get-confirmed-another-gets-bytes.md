# `get` confirmed another `get`'s bytes

## How it showed

It was found by a model that tested the clients from outside. While `get first out` ran, someone ran `rm -rf out; get second out`. The first exited 0 with `_SUCCESS` beside the second's part.
A full disk let two gets hold the lock, with the same end. An interrupted `Client.get` went on writing, so its repeat was refused.

## The cause

Temporary names were fixed, and a download hashed what went into its descriptor but renamed by name. Nothing looked at the parts again.
The lock told waiters that its file was deleted by writing a byte, which fails on a full disk. A lock file with content made them spin for ever. An interrupt left the workers running.

## The fix

`PlacedFiles` makes every file, `_SUCCESS` too, under a random name, then checks that the lock's file still has its name, and then renames. If the path changes after the check, the rename finds nothing.
Before `_SUCCESS`, each part must have the inode, length and time with which it was verified, or is read again. Reading all again was rejected, since it would double the hashing of every download.
`FolderLock` opens its name a second time, and the JVM's refusal of an overlapping lock proves that it is the same file. Comparing inodes alone would not do, since a deleted file's number is used again. Both channels stay open, since closing one drops the lock.
`AwaitedWorkers` passes an interrupt on, and waits for the workers of downloads and parallel uploads. The wait for the lock ends at the caller's timeout.

## The test

`DisturbedGetTest`, and `FullDiskLockTest` for a holder that cannot write.

## What it costs, and what remains

A few more `stat` calls for each file. Lookups, and the errands of a closed `QuorumCall`, are not awaited; they touch only their own temporary files.
