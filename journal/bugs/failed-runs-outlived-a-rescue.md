# Failed runs outlived a rescue

## How it showed

A reviewer suspected it, by reading, and a scenario in the simulation showed it. Every site failed to recompute a lost part, so it was rescued. Hours after the machines
were mended it was lost again, and its holder sent all 2 GB once more, though two sites could recompute it.

## The cause

Only a run that succeeded reset a site's count of failed runs. After a rescue there was none, so the site said at each later loss that it could not recompute.

## The fix

While no part is in doubt, a site forgets failures that are a scrub period old. Recent ones stay, or a liar could have the failing runs made again by changing its claims.

## The test

`RestorationScenarioTest.failuresFromBeforeARescueDoNotCauseASecondOneLongAfter`.

## What it costs

Where the cause lasts, each site fails three more runs at the next loss before the part is rescued.
