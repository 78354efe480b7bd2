# A mapper that fills the heap ended one embedded engine after another

## How it showed

Every map of a job filled the heap. The embedded engines died again and again, and the job was slow to fail.

The review of commit 4742309 reported it.

## The cause

A new engine isolated only the tasks that had been running when the last one died. The job's other maps started in the engine's own JVM before a suspect had been seen to fail.

## The fix

Once two engines have died under a job, all its tasks start in child JVMs. One death is not enough, since it may be an operator's doing.

## The test

`HarmfulTaskTest.aJobWhoseTasksAllKillTheirJvmEndsOnlyTwoEngines`.

## What it costs

Any job that has lost two embedded engines starts a JVM for each batch, even if it was not to blame. Clusters are not affected. The job still takes minutes to fail,
since its task must fill a whole heap three times at each of f+1 sites: 171 s in a lab on a crowded host.
