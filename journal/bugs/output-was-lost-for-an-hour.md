# Output that was away for a moment passed for lost for an hour

## How it showed

The folder of an old job's output was away for seconds at both holders, and its input was gone. The sites called the output lost until their next hourly check, and advised `output rm`. A tester found it, on running processes.

## The cause

Only young output was looked at more often than once an hour.

## The fix

A site that finds parts missing looks again at doubling intervals, from 16 s, as it does for young output.

## The test

`PassingOutageScenarioTest.oldOutputThatWasAwayAtBothHoldersIsFoundAgainSoon`.

## What it costs

Eight more listings of a job's folder after each loss. Outputs of up to 64 MiB are read each time.
