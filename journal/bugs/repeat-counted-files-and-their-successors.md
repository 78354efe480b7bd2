# The repeat of a driver counted files twice, or not at all

**Found by** a model that tested drivers from outside. The first row's kind was a known issue. None was released.

| How it showed | The cause |
|---|---|
| A driver merged small files, deleted them, and was stopped. Its repeat certified twice the total. So did one that moved files to other names | The repeat put them back, since nothing had been added to their folder *after* the deletion |
| A driver cleared `work`, and was killed after a job had written `work/mid`. Its repeat left out the local `work/opening` | Every file that was named like a part counted as replaced by that job, and was forgotten |
| A driver cleared a folder that it uploads later, and its first job outlasted `--timeout`. The repeat certified a total without that folder | Only a killed command kept its log |

**The fix.** Nothing tells a successor from any other file, so `Undo` no longer tries. The removals stand, as they would on a cluster, and the repeat inherits the trash. So its upload finds what the default file system has cleared, as the first run's would have.
Any other look for such a file through the other file system, or through `java.io`, is refused. It does not put the file back, or the next repeat would count it. The log outlasts every command that fails.

Putting files back where the run had left only outputs [was tried, and taken out](watch-on-java-io-refused-sound-drivers.md). Refusing each such repeat was turned down: a driver that writes one small file could then not wait on after a timeout.

**What it costs.** A driver that has deleted a job's input after that job, cannot be repeated until the input is moved back. The repeat warns, and names the trash.

**What is left.** A command with another ID or other arguments does not look into the trash: `DriverFileSystemTest.aCommandWithAnotherIdFindsWhatAKilledDriverHadCleared` is expected to fail.

**Tests.** In `DriverFileSystemTest`: `norDoesAnOldFolderJoinItsSuccessor`, `norDoFilesJoinTheOneThatTheyWereWrittenToBefore` and `aRepeatCanUploadWhatTheDriverHadCleared`.
Also `SessionTest.aRepeatCanUploadAnEarlierOutputThatWasClearedBesideItsOwn` and `aRemovedInputDoesNotComeBackBesideTheOutputThatSucceededIt`, and `DriverJavaIoTest.aFileDoesNotComeBackBesideTheCopyThatAProgramHasMade`.
