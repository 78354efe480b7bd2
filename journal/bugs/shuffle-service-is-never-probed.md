# A shuffle service is never probed

Not fixed.

## How it showed

By reading: a comment in `ExecutorAgent` says that no probe tests the [service](../shuffle-service.md), which is off by default.
A machine whose service stands still passes its probes, and each fetch from it must time out. `ShuffleServiceTest.aSilentServiceBesideALiveExecutorCostsOnlyTime` checks that the job's result is still right.

## An attempt

It was left out because it changes how executors start, and never ran successfully.

1. If `spark.shuffle.service.enabled` is set, `ExecutorAgent.probe` tests the service after the shuffle folders and before the test job.
2. It connects to its own host at `spark.shuffle.service.port`, by default 7337. Linux accepts a connection even for a stopped process, so the probe shuts its output and waits for the service to hang up too. That needs no secret.
3. Both steps may take as long as a fetch: `spark.shuffle.io.connectionTimeout`.
4. A failure counts only if the service has answered before. Otherwise it is logged once, since YARN may name another port in its own files.
5. The failure is a new `ProbeResult.Finding`, for which `MachineHealth` restarts nothing: a new executor could not start without the service.

It failed because it built the address in `ExecutorAgent.init`, where `PluginContext.hostname()` throws. The remedy, not tried, is to build it in `live()` from `welcome.host()`.

## The test

None is kept. The attempt's test, in `ShuffleServiceTest`, stopped a worker by SIGSTOP before any fetch, and awaited a problem of that machine that names the service. It then let the worker go on, awaited the end of the problem, and finished the job.
