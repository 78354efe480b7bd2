# A refill waited for a high job that had no task at its site

**Found by** a model that read the client's code.

**How it showed.** While a `high` job ran, `dataset refill` waited even at a standby with nothing to do, unless it was given `--priority high`.

**The cause.** A site pauses all lower work while a higher job advances anywhere, so that a takeover finds its disks free. Hashing was paused with it.

**The fix.** Hashing gives way to a job only while that has tasks in the engine. Lower jobs stay paused.

**Test.** `PreemptionTest.hashingStopsWhileAHigherJobHasTasksHereAndThenFindsTheSameFiles`.

**What it costs.** A takeover may first have to stop a hashing, and a hashing may start in a gap between a job's rounds.
