# A holder that sends slowly

## How it showed

In a test, a lying holder sent a part at a little over 256 KiB/s. `get` heard it out, although the other holder could send at once. A part of 2 GB would have taken two hours.

The developers found it while they checked earlier fixes.

## The cause

A second holder was asked only if the first fell below a fixed speed. The client never learned what the other holders could do.

## The fix

Once a transfer has run for 2 s, the client tries another site beside it for 2 s, and keeps that transfer if it is over twice as fast. The first is never cut off, since the
faster one may be sending garbage. `SiteSpeeds` remembers for a minute what each site achieved, so a site that is known to be no faster is not tried for every part.
The first transfer is judged by its average since it began, so a burst during a trial does not help a liar. It can at most make a part take about three times as long.

Manifests and the files that a refill carries over take the same path.

## The test

`LiarsCostTest.aHolderThatSendsSlowlyDoesNotHoldUpGet` and `aHolderThatSlowsDownDoesNotHoldUpTheOnlyLargePart`.

## What it costs

A `get` with parts that take over 2 s reads up to 2 s a minute from each other site in vain. That is traffic to the client, not between sites.
