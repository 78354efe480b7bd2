# A flipped counter was certified, or stalled its job

## How it showed

One bit flipped in a counter at a correct site, and a liar signed that site's statement as its own. The receipt vouched for 0 rejected lines in place of 4,096.
Without a liar, flips at two sites beside a dark one left no two statements alike, for ever.

The review of commit 4742309 reported it.

## The cause

A task's digest covers its counters, but nothing tied the counters that were reported beside it to that digest. The coordinator added them up once, and never checked the sum.
The simulation derived the counters from the result, so they could not err by themselves.

## The fix

The coordinator takes a checksum of the counters that reach it, and puts it into the result that it votes on. A flip before that moment, in a machine, a kept map or the engine, is an ordinary dispute.

The checksums are linear (`CounterChecksums`): those of the agreed results add up to that of the right totals. A site checks its totals against this sum just before it signs, which finds
any flip after that moment. If they do not fit, it has its engine repeat its reports, and adds them up again. So a liar has no wrong statement to copy.

A SHA-256 of each task's counters would have added 32 bytes to every reveal, and would have said nothing about the sum.

## The test

`CountersScenarioTest` has the liar, the two flips and the kept map. `CounterTotalsTest` flips each bit while adding up. In the seeds, half of the random errors in a task with counters now hit only a counter.

## What it costs

The reveal of a task with counters is 7 bytes longer. A site that loses a vote with wrong counters has the stripe's reports repeated, which computes only what the engine has lost.
The votes on tasks with counters in an older journal no longer open, so a job that is open during the upgrade runs those tasks again.
