# A command with only a later job of its ID passed for a repeat

**Found by** a model that read the fixes to the Hadoop adapter. It was never released.

**How it showed.** In a unit test, a driver that submitted only the job bound as `ID.2` met no conflict, while `ID` has another result.

**The cause.** A job looks for itself under later numbers, since threads submit in any order. Nothing checked that the jobs which it passed over came too.

**The fix.** Those jobs are owed, and a driver that ends with one owed exits with 3. A job that reads a skipped job's output folder excuses those before it.

**What is left.** The conflict is known only at the end, so the later job's output is on the disk by then, with its own receipt.
A driver that skips a job and then submits one that no run has submitted exits with 3. Giving it the next number was turned down: another command that reads this ID's output looks the same, and must not bind anything.

**A second fix.** A driver that skipped a job and used its output in another way, as a dataset or by reading it, still exited with 3. A job is now also excused if the driver has looked at a finished folder
that has that job's certified parts, or at the dataset that was made of them (`SeenOutputs`). That costs a hash of those parts. For threads that submit in another order, it may cost a wait of 30 s for a job that still runs.

**Tests.** `SessionTest.aCommandThatSubmitsOnlyALaterJobConflicts`, `jobsMayComeInAnotherOrder`, `aDriverMaySkipTheJobsThatLedToItsInput` and the two after it. `itMayAlsoSkipAJobBeforeOneThatNoRunHasSubmitted` is expected to fail.
