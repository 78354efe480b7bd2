# One dispute at a time kept every standby from starting

## How it showed

In the simulation, a liar voted wrongly on one reduce after another, each just before its partner had run the last one again. A job that takes 107 s took 885 s, and no standby started.

The review of commit 4742309 reported it.

## The cause

A site runs its own stripes before it takes over another's, and a stripe is overdue only after some site has said that its run is over. With one task always running again,
no partner of the liar reached its last round or had a round answered. So each had work of its own, and none said that it had run.

## The fix

A stripe in which nothing is left of a round but disputed tasks that are run again counts as run, for as long as that lasts (`Recovery.isHeldUpByRedos`).
The site's cores are nearly idle then, so it may take over, and its claim starts the time after which the stripe is overdue. The same job now takes 94 s.

Letting every firm sign pass a site's own work would have made each takeover slow the site's own stripes, which starts further takeovers.

## The test

`DisputesInTurnScenarioTest`: in a middle round, in the last, with each vote corrected at once, and in only some of the liar's stripes.

## What it costs

A dispute after an honest error, if it lasts an allowance beyond the end of its round, can now start a takeover where it started a head start before.
