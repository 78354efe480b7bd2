# Probes were announced in the other stripes

## How it showed

A job of 64 stripes was stalled on one nondeterministic map. It sent 5.6 KB a minute without end, and so passed its floor.
A developer found it in the simulation, after a report that such a job had sent twice its floor.

## The cause

A site runs a stuck task again twice a minute, and [tells its peers ever more rarely](stalled-job-kept-sending.md). But stripes share a map's scan, so the engine reports each such probe in
all of them. Only the stuck stripe knew it for a probe. In the others the number of attempts rose, and that was news for the next heartbeat.

## The fix

An attempt at a map is a probe in every stripe if the map is stuck in any.

## The test

`TrafficScenarioTest.aStripedJobThatIsStuckInOneStripeFallsQuietInAll`. Without the fix, 16 stripes send 13 KB in ten minutes of the stall.

## What it costs

While a map is stuck, `status` may show too few attempts for a site, as it did for the stuck stripe already.

## What remains

If more than f sites get every task wrong, several results of each task are compared before the job stalls. With 576 tiny tasks that passes the floor of 1 KB a task.
