# A command with only a later job of its ID passed for a repeat

**Found by** a model that read the fixes to the Hadoop adapter. It was never released.

**How it showed.** In a unit test, a driver that submitted only the job bound as `ID.2` met no conflict, while `ID` has another result.

**The cause.** A job looks for itself under later numbers, since threads submit in any order. Nothing checked that the jobs which it passed over came too.

**The fix.** Those jobs are owed, and a driver that ends with one owed exits with 3. A job that reads a skipped job's output folder excuses those before it.

**What is left.** The conflict is known only at the end, so the later job's output is on the disk by then, with its own receipt.
A driver that skips a job and uses its output in another way, as a dataset, as a cached file or by reading it, exits with 3, as in the releases.

**Tests.** `SessionTest.aCommandThatSubmitsOnlyALaterJobConflicts`, `jobsMayComeInAnotherOrder` and `aDriverMaySkipTheJobsThatLedToItsInput`. `orOneWhoseOutputNoLaterJobHasAsItsInputFolder` is expected to fail.
