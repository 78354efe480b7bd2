# A host without a sandbox

## How it showed

On a machine without bubblewrap or namespaces, a job that ran `rm` deleted other jobs' output. The author of [the tasks' sandbox](a-job-could-delete-the-store.md) left that
as a known issue. A reader of the code then found that one passing failure of bubblewrap, at an executor's start, had the same effect for as long as the executor lived.

## The cause

An executor tried the host once, remembered what it allowed, and ran children in that, even if it was nothing.

## The options

| | |
|---|---|
| Confine the child by other means | An unprivileged process has none that Java 17 can call |
| Give such a machine no task at all | It would stop the built-in jobs, which need no sandbox |
| Give it no child JVM at all | A built-in job needs one to confirm a failure, and after its executor has died |
| **Run there only code that passes the scan** | Chosen. Such code runs in the executor's own JVM on every host |

## The fix

A child starts without a sandbox for files and network only if its job passes `CodeScan`. Any other task is answered with trouble, which is never voted on. The trouble says what to do.
The job avoids that machine for a minute. A site with no other machine steps aside, and keeps trying.

An executor remembers only the best sandbox that it has ever made. It tries a better one at each probe and for each child, so a mended host needs no restart.

`engine.task_sandbox = "optional"` gives the old behaviour. The lab sets it, since it must run anywhere.

No other code of a job's runs at a site. Coordinators and a cluster's driver load none. `try`, a Hadoop driver and the planning of a job run at the submitter's.

## The tests

In `ChildSandboxTest`: `norCanItOnAHostThatMakesNoSandbox`, `norDoesItRunOnAHostThatMakesNoNetworkNamespace`, `aHostWhoseSandboxFailedAtFirstUsesItOnceItWorks` and
`codeThatCannotWriteFilesStillGetsAChildOnAHostThatMakesNoSandbox`. `ContractTest.avoidsAMachineThatHasNoSandboxForTheJob`.

## What it costs

Hadoop and streaming jobs, and Java jobs that fail the scan, no longer run in most containers unless the operator sets the switch. With too few sites left, such a job stalls.
A host that allows less than the whole sandbox starts bubblewrap up to four more times for each probe and each child. That time was not measured.

## What remains

This, and the switch, were [ended later](a-job-could-signal-a-root-site.md).

A host may refuse only the PID namespace, as the engine's sandbox does for root. The store is safe there, so it runs every job. A job can still signal its user's processes, and leave a daemon.
Three cures were weighed, and none was built:

- Refusing such a host too would stop Hadoop and streaming jobs at every sandboxed site that runs as root. Its operator would set the switch, and lose the protection of the store as well.
- A PID namespace with the host's `/proc` would show a task other processes under its own numbers. Java and the shell look their children up there.
- A `/proc` that is not covered would let the engine make the namespace. It would also let root in the engine write `core_pattern`, and so leave both sandboxes.
