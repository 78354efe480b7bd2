# The repeat of a killed driver put back too much

**Found by** a model that read the fixes to the Hadoop adapter. It was never released.

**How it showed.** In unit tests. A file that the driver had only read, and that the user then removed or shortened, came back.
After `delete(current)` and `rename(next, current)`, old parts joined the new ones. So they did in an output that a job had half written.

**The cause.** The log named single files, and the repeat put back each that was missing or cut short, whatever the reason.

**The fix.** The log says what happened, and `Undo` reads it backwards.

- A copy that was closed unharmed is ignored.
- If a file was open, and has changed other than by growing, the driver or the user may have done it. The repeat is refused, and names the copy.
- What one call removed comes back only if no other file is there now. A single file comes back only if the driver has added nothing to its folder. Otherwise the repeat is refused.
- An old output stays in the trash once a job has begun to replace it, and the repeat runs.

**What it costs.** Some repeats wait for the user, such as that of a driver which was killed while it filled a folder that it had cleared. Each open and close appends to the log.

**What was left.** A removed folder came back though a successor with another name lay beside it. [A later fix](repeat-counted-files-and-their-successors.md) has replaced the last two rules.

**Tests.** In `DriverFileSystemTest`: `aRepeatLeavesAFileThatWasOnlyReadAsTheUserHasLeftIt`, `aRepeatIsRefusedWhileAFileThatWasOpenIsCutShortOrMissing`,
`oldFilesDoNotJoinThoseThatTookTheirPlace` and `norThoseThatTheUserHasPutThere`. Also `SessionTest.aRepeatRunsThoughAnOutputWasHalfReplaced`.
