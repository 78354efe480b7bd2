# Without a pid file, `site stop` ended only the engine

## How it showed

A model that tested the operator's tools from outside removed `coordinator.pid`. `site stop` then exited 0 and left the coordinator running without its engine.

## The cause

The lock was tried only if the pid file existed.

## The fix

The lock is always tried. Without a pid file, its holder is looked up in `/proc`, and the command fails if there is none to be seen. A process that merely has the file open is spared. It costs nothing while the pid file exists.

## The test

`StateFolderTest.stoppingASiteWithoutAPidFileEndsOnlyTheHolderOfItsLock`.
