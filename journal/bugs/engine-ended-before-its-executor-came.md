# An engine ended while its next executor was starting

## How it showed

A model that sought unsteady tests ran the engine's tier 2 in eight JVMs on six cores. `DynamicAllocationTest.anIdleSiteFindsOutThatItsClusterHasNoExecutorAndRecovers` ended with "the engine hung up".
The engine had reported a shortage. Spark started an executor on a new worker 13 s later, and after 17 s more the engine ended. Executors took about 28 s to join in that run.

## The cause

An engine waits five minutes for its first machine, but only 30 s once it has had one. That suits a dead executor that a worker replaces. Under dynamic allocation the cluster provides each executor as it did the first.

## The fix

Under dynamic allocation the wait is always five minutes. The shortage is reported as early as before.

## The test

`ChangingExecutorsTest.aClusterThatHasRunShortGetsAsLongToProvideAnExecutorAsForTheFirst`. The test that showed it is unchanged.

## What it costs

If a restarted master has forgotten such an engine, the site is not ready for four and a half minutes longer.
