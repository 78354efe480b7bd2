# A killed driver left its input in the trash

**Found by** a model that tested the commands under kills, from outside.

**How it showed.** A driver deleted `in` on its default file system, to upload the local `in` next, and was killed. The repeat certified the total of 320 files, of 400.

**The cause.** Only the process's memory knew which files of the trash had to come back.

**The fix.** Each move or copy into the trash is first noted in an `UndoLog`, which is named after the command's ID, folder and arguments. A driver that ends by itself deletes the log.
A repeat that finds it [can upload what was removed](repeat-counted-files-and-their-successors.md). Another ID does not, since its folder may hold another day's files.

**What is left.** Until that upload, the files stay in the trash, and any other command sees the folder without them. The log is not synced, so it may not survive a power cut.

**Tests.** `DriverFileSystemTest.theRepeatOfAKilledDriverFindsTheFilesThatItHadCleared` and `whatADriverThatEndedHasDeletedStaysAway`.
