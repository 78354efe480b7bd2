# An executor that was killed at its start stopped all tidying

## How it showed

A model that tested the engine from outside killed an executor just after Spark had made its folder. From then on, each executor that died on that machine left all its shuffle files.

## The cause

An executor took the one unclaimed folder on a disk for its own. The early victim's folder stayed unclaimed, so there were always two, and no later executor claimed any or looked for those of dead ones.
Executors that started together on one machine had the same trouble.

## The fix

An executor asks Spark's block manager for its folders. That call is not public, so with a Spark that lacks it the executor logs a warning and runs without tidying.
Claiming the folder earlier would only have narrowed the gap, and choosing the newest would be wrong when two executors start together.

The early victim's own folder stays. It holds no shuffle file, since no task runs before the claim, and nothing proves that it is not another application's.

## The test

`KeptMapsClusterTest.aDeadExecutorsFilesGoThoughAnEarlierOneWasKilledBeforeItClaimedItsFolder`.

## What it costs

A second use of Spark's internals, beside `SparkPorts`.
