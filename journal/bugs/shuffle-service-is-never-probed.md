# A shuffle service was never probed

## How it showed

By reading. A machine whose [service](../shuffle-service.md) stood still passed its probes, and each fetch from it had to time out.

## The cause

A probe used only the executor, the store and the disks.

## The fix

If the service is on, `ShuffleServiceProbe` connects to it. Linux accepts a connection even for a stopped process, so the probe hangs up and waits for the service to do so too, as long as a fetch would. That needs no secret.
A failure counts only if the service has answered before. Otherwise it is logged once, since YARN may name another port in its own files. The executor is not restarted, since a new one could not start without the service.

A first attempt built the address in `ExecutorAgent.init`, where `PluginContext.hostname()` throws.

## The test

`SilentMachineTest.aSilentShuffleServiceIsReportedBeforeAnyFetchUntilItAnswers`. The older test of a job beside a silent service now runs last in its class, since its machine may still be avoided when it ends.

## What it costs

One local connection for each probe. It has run only on standalone workers.
