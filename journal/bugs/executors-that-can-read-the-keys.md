# An executor could read the site's keys, and nothing said so

## How it showed

A Spark worker on the coordinator's machine ran as the coordinator's user. Its executors are outside the engine's sandbox, so any job could open
`identity.toml`. `doctor` called the keys `ok`.

The review of commit 4742309 found it admitted in the documents.

## The cause

The guide asked for another user, and nothing checked.

## The fix

Every probe of a cluster's executor first asks whether it may read the engine's properties, in the coordinator's `state` folder. That file has the keys' owner and
permissions, so the engine need not learn where the keys are. Comparing names of users would not do: the same name on another machine reads nothing, and root reads all.

Where the site has a sandbox, such an executor is barred. Other machines with a problem still get tasks when no better one is left; a barred one never does, and is not restarted.
It may still hash files, which runs no job's code. Without a sandbox the machine works, and `doctor` and `sites` name it.

## The test

`SecurityIT.theDoctorNamesAMachineWhoseExecutorCanReadTheSigningKey`, `KeyProbeTest` on a real cluster, and `ChangingExecutorsTest` for a stage that is older than the executor.

## What it costs

A site with a sandbox whose workers all have the coordinator's user, on its machine, no longer computes. The probe [has since been given the keys' own path](secrets-that-a-job-could-read.md) too.
