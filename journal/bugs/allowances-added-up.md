# The allowances of many jobs added up

## How it showed

One site that withheld its statements, or computed nothing, delayed twelve tiny jobs by 97 s, where it delays one by 8 s. The model that mended
[a like bug](stalled-jobs-gave-a-liar-time.md) found it, in the simulation.

The test of the other side found a second bug. With twelve jobs that ran one after another, a correct site that was 40% slower was replaced, though a single job allows it 50%.

## The cause

A site that is active in n jobs is timed by a clock n times as slow. That is right for the part of the allowance that grows with the work. But it also stretched the fixed 8 s, which are for a start or a pause that all jobs sit out together.

That clock also speeds up as jobs end. The last job's run was measured while it was slow, and the slower site's lag while it was fast.

## The fix

A stripe is overdue only if it is so by the slowed clock and by the plain one. A job slows no other's clock once the site has had 1.5 run times for it, by both, except while a standby runs it.
The run time comes from the faster site, so a liar cannot put that moment off. Voting is untouched.

| Tried or weighed | Why not |
|---|---|
| Stop counting a job when the site says that it has run it | A liar need not say so. Not built |
| Stop counting it after 1.5 run times by the slowed clock alone | It mended the delay, but made the second bug worse: 44 needless tasks for 8, and 17 for none at a site of half the speed with short jobs |
| Do not count it again while a standby runs it | The second standby began before the first had ended |

## The tests

`StandbyScenarioTest.aLiarHoldsUpManyTinyJobsNoLongerThanOne` was expected to fail. In `SharedLagScenarioTest`, `aSiteThatComputesNothingCostsThemAllOneAllowance` and one case of `aSlowerSiteIsNotReplaced` fail without the fix.

## What it costs

A correct site has 50% and 8 s more than its peer for a batch of jobs, as for one job of that size, and no longer 8 s for each. A job's allowance now also grows with the time for which it waited for cores behind others of its priority.
Each job that is really running still adds 8 s to what a liar costs a tiny one beside it.
