# The watch on `java.io` refused sound drivers, and replaced a user's file

**Found by** a model that tested [the agent](java-io-destroyed-closed-files.md) and [the repeat's rule](repeat-counted-files-and-their-successors.md) from outside. None was released.

| How it showed | The cause | The fix |
|---|---|---|
| A driver deleted a bad file and failed. The user delivered it again, and the repeat put the bad one back. Under `try`, the next run gave the old total | The repeat took any file at that path for the driver's change | A file that the driver has not written there is the original. If it has written one, the repeat is refused, and touches neither |
| No real repeat put anything back, though the guide said so. Where it did, in unit tests, a withdrawn input came back | Hadoop starts programs of its own, which counted as the driver's. The rule also overlooked folders and deletions by `java.io` | The putting back is gone, with the watch on programs |
| A driver that adds a summary to its output, and looks at the disk with `java.io`, was refused in its second run. So was a repeat after a timeout | Only files named like parts were exempt, and not once they were inherited | All files in the folder of a cleared output are exempt, and the log names such folders |
| A driver that clears a tree of outputs with `java.io` could never list it again | A listing lacked the exemption that a look had | It has it, except for the files of the listed folder itself |
| A driver that generates its input was refused once its jar was renamed, or the trash emptied | The mark held the jar's path, and lay in the trash | It names only the file, and lies in the home |
| `hadoop` and `try` did not start under a path with `=` | Java ends an agent's path there | The scripts then name the jar by a descriptor |

**What is left.** A driver that has deleted a job's input cannot be repeated until that is moved back, as in the releases: `SessionTest.theRepeatRunsWithoutThatInput` is expected to fail.
The default file system misses an earlier output that `java.io` has deleted, unless a job reads it: so is `DriverJavaIoTest.norAskWhetherTheyExist`.

A driver that deletes any other old file with `java.io`, and then asks the default file system for it, is still refused, even if it means to write it anew.
Up to that call it does the same as a driver that clears the way for a download, which would go on without its file. `DriverJavaIoTest.aDriverForTheLocalRunnerMayDeleteAnOldFileAndAskForIt` is expected to fail.
A task's JVM still gets its agent by the jar's path, so a `=` there would fail a job that caches a file under another name. That was not tried.

**Tests.** In `DriverJavaIoTest`, from `norDoesItReplaceAFileThatTheUserMayHaveCorrected` to `aGeneratedInputIsKnownToAnotherJarAndOnceTheTrashIsEmptied`.
Also `DriverFileSystemTest.aWithdrawnInputStaysAwayThoughOnlyAFolderSaysThatItWasWithdrawn`. The path with `=` was tried by hand.
