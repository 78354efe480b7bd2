# After its input came back, a site ran one map every two seconds

## How it showed

A site's input was away for a moment during the maps. Once it was back, the maps that had missed it ran one at a time, two seconds apart. If the job needed that site, 400 maps took 14 minutes, and 90,000 would take two days.
A tester found it, on running processes.

## The cause

A map that meets damaged input is stuck at once, and only the lowest stuck task is probed. A probe that succeeds releases the rest. But their last attempt still named damaged input, so they were stuck again without having run.

## The fix

A task that a successful probe has released runs once, whatever its last attempt said.

## The test

`PassingOutageScenarioTest.allMapsThatMissedTheirInputRunAgainTogether`.

## What it costs

If only some of the input is back, the maps of the rest fail once more for each probe that succeeds.
