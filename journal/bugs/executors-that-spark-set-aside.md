# Executors that Spark has set aside go unnoticed

Not fixed.

## How it showed

A model that searched the journal for unmended faults took it from [an earlier entry](ready-but-starting-nothing.md#what-it-costs).
Without its master, Spark cannot remove an executor that it has given up. That one lives on, sends heartbeats and passes its probes, but gets no task.

## The cause

`SchedulerHealth` doubts the scheduler only while work waits and all executors are idle. So it sees nothing at an idle site, or while another executor has tasks.

## An attempt

It was left out because it changes what every cluster does, and was tried only on one standalone cluster of two workers.

1. `MachineHealth` keeps a watch for each executor, which `Planner.heartbeat` feeds, and which counts time in heartbeats.
2. An executor is doubted after 30 s idle while work waits. That does not count under dynamic allocation, where empty tasks would keep executors from being released.
3. It is also doubted when `DriverEndpoint` finds over 2 s between two of its heartbeats. This goes by the clock, so that a pause of the driver counts too. The embedded executor is exempt.
4. A doubted, idle executor is due an empty task every 5 s. `SparkDriver.probeScheduler` places it there by a `PlacedRdd`, with at most one open for each executor.
5. A task ends the doubt only if it follows 5 s without any, since another may have started before the doubt.
6. After 30 s of doubt without a task the machine has `SchedulerHealth.PROBLEM`, and so is avoided. After 300 s its executor is restarted.

With this, the test below passed, but two cases of `IdleSchedulerTest` failed. Probably `FakeSpark` started the placed tasks even when `startsProbes` was false. That remedy was not tried.

The attempt added three cases to that class: an executor without tasks beside a busy one is reported, avoided and restarted; an idle site reports dropped executors until they get a task; a harmless pause costs one empty task.

## The test

None is kept. The attempt's test starts a `StandaloneCluster` of two workers with `spark.rpc.askTimeout=20s`, and kills the master. It pauses one executor until the engine logs "Executors that are silent", which is harmless, and the other until it logs "is silent, but Spark keeps it".
It then awaits a problem of the second machine alone, and runs a job.

Without the fix no problem was reported, and the test failed after 158 s. But `Rig.awaitProblems` then throws an `UncheckedIOException`, as a broken rig would. To be marked as expected to fail, the test must state the missing report as an assertion.
