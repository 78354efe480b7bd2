# An engine whose scheduler started nothing stayed ready

## How it showed

With Spark's master down, a driver was paused for 12 s. In two runs of three it never started a task again, while its site said `ready`.

The review of commit 4742309 reported it.

## The cause

Spark set the silent executors aside, and could not have the master remove them. They went on beating and passing their probes, which do not pass through the scheduler.

## The fix

Each heartbeat says whether the executor has had any task. When work has waited for 5 s and none has, the engine gives Spark an empty task that may run
anywhere. If nothing has started after 30 s, it reports every machine, so the site is not ready. After 5 minutes it exits, and is replaced.

A busy engine has a task, and one whose stage waits for the store starts the empty one. Time is counted in the heartbeats of the executor that has sent the
fewest, so it stands still while the cluster provides none, and slows down with an overloaded host.

## The test

`IdleSchedulerTest`, for the fault and for each healthy engine that resembles it.

## What it costs

An empty Spark job now and then, while a stage is slow to start. An idle site is not probed, since that would keep executors from being released, so it finds the
fault only with its next job. A scheduler that sets only some executors aside is not noticed.
