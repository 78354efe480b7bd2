# A full queue refused a job with a deadline

## How it showed

With `jobs.running=2`, `jobs.waiting=2` and four `low` jobs, a job with `--deadline 30s` exited with 4. The guide said that it needs no place.
A model that checked a record of requests against the promises found it, on running processes.

## The cause

A job needs a place to be accepted, and another to begin. Only the second check knew of deadlines.

## The fix

`AdmissionControl` leaves up to 32 jobs with a deadline out of its count. Any further ones count like other jobs, so they cannot take the places that are kept for `high`.
Leaving all of them out would let a client make the queue as long as it likes, and a coordinator walks the queue in every step.

## The tests

`HousekeepingScenarioTest.aJobWithADeadlineRunsThoughTheQueueIsFull` and `jobsWithADeadlineHaveABoundAndKeepNoHighJobOut`. Both fail without the fix.

## What it costs

A site may hold 32 more jobs. The limits on their specifications' bytes and on their tasks are unchanged, and hold for jobs with a deadline too.

## A second hole

Another model that recorded clients' requests had a `high` job overfill the queue, and the first job with a deadline was refused again: it took no place, but the places of the others were still compared with the limit.
Now a job that needs no place is not compared at all. The test is `HousekeepingScenarioTest.itAlsoDoesIfAHighJobHasOverfilledTheQueue`.
