# A job that had passed a waiting one was suspended

## How it showed

A tester found it on running processes, before it was released. With no fault, a small job ran, a huge one waited for memory, and a second small one passed it.
When the first job ended, every site suspended the second small one, which later computed its intermediate data again. The result was right.

## The cause

`JobOrder` gave each job memory if it fitted beside the earlier jobs that had memory *now*. When one of those ended, a larger one could take its place.

## The fix

A job gets memory only if it fits beside every set of earlier jobs that fit together. The end of a job only removes such sets, so it takes no other's memory.
The rule needs only the jobs' sizes and order, so no peer has a say in it.

| Way | Verdict |
|---|---|
| A running job keeps its memory | Sites see jobs end and begin in different orders, so they would come to hold different jobs |
| No job passes one that waits | Two jobs of 60 TB would keep every small job waiting for hours |
| A job passes if it fits beside the largest earlier one | Two earlier jobs can get memory at once |

## The test

`MemoryOrderScenarioTest.aJobThatWouldHaveToGiveWayDoesNotPassOneThatWaits` failed before. `aJobThatFitsBesideEachOfTwoLargeOnesPassesTheOneThatWaits` shows that small jobs still pass.

## What it costs

A job that does not fit beside a waiting one now waits too, even if it has a deadline or would have ended in time. Nothing changes while all bound jobs fit together.

## What remains

A deferral is never taken back, as the same tester saw by reading. A job that stalled, was deferred and runs again comes after every new job, and is suspended for each that does not fit beside it.
Sites would have to agree that the job is mended, and on which jobs were bound before that. `aDeferredJobThatRunsAgainKeepsItsMemoryWhenALaterOneIsBound` showed it. [One queue](../one-queue.md) has since mended that.
