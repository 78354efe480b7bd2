# A short pause earned a site a demerit

## How it showed

A coordinator that paused for 0.3 s near the end of a large striped job was replaced, and stood last in the order of the next five jobs. The model that
[shortened that wait](../the-waits-of-a-night.md#what-it-costs) saw it on a busy host.

## The cause

Every takeover blamed its suspects, even one that is begun on the mere chance that a site is gone.

## The fix

A site that is only quiet gets no demerit. One that is silent when the job ends still does.

## The test

`SharedNightScenarioTest.aSiteThatIsReplacedDuringAShortPauseGetsNoDemerit`, which fails without the fix.

## What it costs

If a site goes dark and the job ends within `timing.silence`, nothing is held against it. A job that is bound in those seconds may place it first.

## What remains

The standby still starts, on cores that the job has left idle. Until a pause ends, it looks like the loss of the site, and
`anIdleSurvivorTakesOverOnceThreeQuickHeartbeatsAreMissing` demands a takeover within 390 ms of that. So `aShortPauseAtTheEndStartsNoStandby` is expected to fail.
Dropping `Takeovers.hasGoneQuiet` would spare pauses of up to 4 s, and by arithmetic add up to 3.7 s to a night that loses a site.
