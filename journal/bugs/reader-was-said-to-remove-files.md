# A driver that only read was said to have removed files

**Found by** a model that read the fixes to the Hadoop adapter. It was never released.

**How it showed.** `quorate try --hadoop` got SIGTERM after its driver had read a file, and warned of removed files.

**The cause.** The copy of the file that was closed last stayed in the trash, and anything there drew that warning.

**The fix.** A signal deletes that copy. Copies of files that are still open stay, since the driver runs on, and a trash with only those has a warning of its own.

**Test.** `DriverFileSystemTest.aSignalLeavesNoCopyOfAFileThatWasOnlyRead`.
