# A client that was paused called a committed job stalled

## How it showed

The outside check of the promises found it on running processes. `status` was paused for 5 s. It then said that no site could be reached, and that it did not know the job's corrections.

## The cause

The 4 s that it gives the sites had passed during the pause.

## The fix

If fewer than n-f sites have been heard in that time, it asks once more.

## The test

`SilenceTest.oneLookThatNobodyAnswersInTimeDoesNotMakeAJobStalled`.

## What it costs

With more than f sites silent, `status` takes 4 s longer.
