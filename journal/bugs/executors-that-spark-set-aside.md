# Executors that Spark has set aside go unnoticed

Fixed for executors that were silent.

## How it showed

A model that searched the journal for unmended faults took it from [an earlier entry](ready-but-starting-nothing.md#what-it-costs).
Without its master, Spark cannot remove an executor that it has given up. That one lived on, sent heartbeats and passed its probes, but got no task.

## The cause

`SchedulerHealth` doubts the scheduler only while work waits and all executors are idle. So it sees nothing at an idle site, or while another executor has tasks.

## The fix

The driver knows which executors it has given up. It also knows which Spark has: those that it did not hear for Spark's own limit by the clock, even if it was the driver that stood still.
Such an executor is told to end at its next heartbeat. Spark then loses its connection, and removes it without any master.

## An attempt that was dropped

Each executor that had been out of touch for 2 s, or idle for 30 s beside waiting work, was sent an empty task that could run nowhere else, and was reported if that did not start.
That covers every cause. But on a busy host most new executors are silent for 2 s, so it changed what every sound cluster does.

## The tests

`SilentMachineTest.anExecutorThatIsGivenUpWhileTheMasterIsDownEndsWhenItWakes`, and `SilentExecutorsTest` for Spark's clock.

## What remains

By reading, Spark also sets an executor aside if dynamic allocation gives it back while the master is down. That is noticed only once work waits and no executor has a task.
`IdleSchedulerTest.oneExecutorThatGetsNoTaskBesideABusyOneIsReported` is expected to fail.
