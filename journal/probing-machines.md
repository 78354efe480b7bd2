# Probing machines

Date: 2027-01-05
Status: in use
Problem: a machine counted as alive, and its site as ready, while it could not run a task.
Options: a test job sent by the coordinator; a check that each executor makes of itself; a probe sent by the engine's driver.
Result: the driver probes each machine with a tiny job, avoids those that fail, and restarts those that stay broken.

The rules are in [docs/engine.md](../docs/internals/engine.md#probes). The host was busy during all runs below, with a load average of 30 to 90 on 32 cores.

## Two ways to be alive and useless

**Empty folders.** Spark makes each folder for shuffle files once, and remembers that it did. After a cleaner of temporary files had removed
the empty ones, maps could not write their output. The executor still sent its pulse, and the pulse was all that readiness rested on.

**A deadlock between class initialisers.** One build failed in `ClusterEngineTest`: the first test timed out, and from then on machine a1
was alive but ran nothing. That test kills an executor, so the first guess was a race in replacing one. That guess was wrong. The test never waits
for the replacement, so the executor that stuck had to be the first one, before its task ran. We also read Spark's shutdown, the
deletion of orphaned folders and the order of `Ready` and the first pulse, and found no race there that fits.

A loop gave a task to each new executor of a1 and waited for its replacement. 134 rounds passed. Reading the static fields then suggested a cycle
that needs an executor which has not yet written to a store, so the loop was changed to keep the survey away from a1. One of the next 166
rounds stuck, and its thread dump showed the cycle:

| Thread | Was initialising | Waited for |
|---|---|---|
| The first task | `KernelComputer`, and through it the tests' hook `FaultFiles` | `StoreHook`, which `FaultFiles` implements |
| The rehearsal's first write | `StoreHook`, whose static field listed the installed hooks | `FaultFiles`, one of those hooks |

Every later task waited for `KernelComputer` too, before the watch for hung tasks had started, so no time limit applied. The list now has a class
of its own, and `HookLoadingTest` forces this order of events. This cycle needs one class that is both kinds of hook, which only the tests have.
But nothing would have noticed an executor that was stuck for any other reason. We have no dump of the failed build, so that it met this
same cycle is inferred from its symptoms.

## Who probes

Only the last option was built.

| Option | Why not, or why |
|---|---|
| The coordinator opens a test job, like any other | It waits for a core, so a busy site and a stuck one look alike. A machine that is avoided cannot be reached to see whether it is mended. The job's files would need a place in the store that tidying leaves alone |
| Each executor checks itself and reports in its pulse | It would miss a broken path from the driver to the executor's cores |
| **The driver sends a probe as it sends a task** | Chosen. `MachineHealth` stands above the planner, and uses only its quarantine and its list of live machines |

The probe's job has its code and input in a private store in the scratch folder. The site's own store gets one write, rename and read. So a
probe does not notice that one blob or dataset is unreadable; custody does.

A probe takes a core when the machine has no task or survey, which shows that the cores are not stuck. Otherwise it runs beside them.

## What a failure costs

A machine with a problem is avoided and not declared dead: its shuffle files stay readable, and a site whose only machine has a full store can still
vote on maps. A restart loses those files, so it waits for a minute in which no task advanced there. When all machines fail together the store is the
likelier cause, so a site restarts one executor a minute at most.

If files have vanished from the scratch folder, the executor is restarted at once. A job whose jar or shipped file is gone would otherwise fail
as if by its own fault, and a cleaner that runs at every site could make all of them fail alike.

## In the lab

One run each, with two cores for each site.

| Fault at site a | Embedded | Two workers |
|---|---|---|
| Every empty folder removed | The next job made 44 attempts at a, as before | The next job made 44 attempts at a, as before |
| The whole scratch tree removed | The engine was replaced; 44 attempts | The engine was replaced; 44 attempts |
| The scratch folder of a1 replaced by a file | Not ready after 1 s; a standby took the job; ready 11 s after the repair | a1 reported after 10 s; the site stayed ready, and ran a job on a2 in 44 attempts |
| The store's `outputs` replaced by a file | Not ready after 3 s; left out of three jobs of three; ready 1 s after the repair | Not ready after 5 s (at first for its lost output); left out of three jobs of three; ready 1 s after the repair |

An idle executor's core threads used 24 and 26 ms of CPU in 40 s, which is about 6 ms for each probe.
