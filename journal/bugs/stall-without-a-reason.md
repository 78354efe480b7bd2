# A job stood still, and said that it was running

## How it showed

Both active sites went on with their heartbeats and never finished one task. No standby started, no site gave a reason, and the alert for a stalled job stayed silent.
Found by the review of commit 4742309, on running processes.

## The cause

A reason was given only for a task that had a vote, since votes cannot tell a long task from a hung one. An outcome that the register did not decide was blamed on missing
statements, and only after more than five times the job's run.

## The fix

The engine tells its coordinator which jobs have work while its tasks go on reading or writing, and the site passes that on in its claims. A job in which nothing is voted
and no site works is stalled after two minutes, or after its allowance if that is longer, whatever is missing. The reason names the first open task and the sites that run it.
A standby that is still to come gets its turn first. An outcome that is not decided after two minutes has a reason of its own. Since liars can claim to work, a job in which nothing
has moved for three hours gets a reason in any case. A reason fails nothing, and the job goes on when its sites do.

We did not start a standby instead: every job with one long task would then run at a third site without a fault.

## The test

`StallScenarioTest.withTwoSitesThatHangOnOneTaskTheJobEndsOrSaysWhyNot`, `StandstillScenarioTest` and `WorkingJobsTest`.

## What it costs

One new event from the engine, and one bit in a site's claims. A correct job is shown as stalled while its only running tasks neither read, write nor report progress for two minutes, or while one task
runs for over three hours. Like any stalled job, it then gives its place in the queue to the next.

`StandstillScenarioTest.norIsOneOfOverThreeHours` shows the long task, and is expected to fail. Two sites that hang and claim to work send the same messages, and a job beyond f must get a reason, so any limit leaves a task that is too long.
The two minutes could be mended by counting a task's processor time as work, at the price of a later reason for an endless loop. That has not been built, and has no test.
