# A job could signal the coordinator of a site that runs as root

## How it showed

Inside the sandbox of an engine that ran as root, a task's `kill -0` reached the process outside, and the task counted. And with `engine.task_sandbox = "optional"`, which the lab set, a host without a sandbox ran jobs that [could delete the store](a-host-without-a-sandbox.md).

A model that read the journal for open bugs listed it, and the model that mended it showed it with the tests below.

## The cause

Root needs no capability to write the kernel's settings, so its engine has `/proc/sys` covered. Linux lets a user namespace mount a new `/proc` only while it shows one with no part covered.
So the tasks could have no PID namespace, and the sandbox fell back to sharing the machine's processes.

## The fix

Every sandbox has a PID namespace, or the task does not run. The setting is refused.

| Option | |
|---|---|
| Refuse such tasks under root | Sound jobs would stop there |
| Leave `/proc` uncovered | Code in the engine could write `core_pattern`, and so leave its sandbox |
| Refuse signals in the keeper, or by Landlock | A list of what is wrong: `prlimit` and `oom_score_adj` end a process too. Landlock's rule needs Linux 6.12 |
| Run the engine as another user | It shares the store with the coordinator |
| **Mount a second, whole, read-only `/proc` out of the engine's sight** | Chosen. Linux then allows a new one, and locks it read-only |

Only the last was built. Bubblewrap mounts `/proc` only for writing, so the keeper mounts it while the namespace's first process is stopped at its birth.
The engine is shown `ns_last_pid` for writing, which Linux guards by a capability.

## The tests

The coordinator's `SandboxTest.aTaskOfTheEngineCannotSignalTheCoordinator` answered `signalled` before. `itCanSignalItsOwnProcesses`, `itCanStartAJvm` and `norThroughAProcThatTheEngineMountsItself` guard the other side.
`ChildSandboxTest.onAHostThatMakesNoPidNamespaceItDoesNotRun`, and a row of `SiteConfigurationTest`.

## What it costs

A container that covers parts of `/proc` runs no Hadoop or streaming job any more, nor does a lab without bubblewrap. At a sandboxed root site a task fails if it writes to `/proc`,
except that it [may name a thread](a-refused-thread-name-was-certified.md), and that `coredump_filter` is refused quietly, since every JVM tries it.
