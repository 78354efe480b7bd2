# A refused priority exited as if there were no answer

## How it showed

A model that checked clients' requests against the promises submitted with `--priority high` under the role `submit`. Every site refused, but the command exited 4, which tells a scheduler to repeat it.

## The cause

The check before the offer knew nothing of the priority. So the signed request went out, and a request that has gone out is never called refused.

## The fix

A job of high priority is sent only once a quorum has confirmed the role `operate`, by the check that removals already made.

## The test

`RefusedSubmissionTest.norAfterAPriorityWasRefused`.

## What it costs

One more round trip for a submission of high priority.
