# A task went on without the network

## How it showed

A mapper fetched a rate, and fell back on 1 if it could not. Every site certified 100 for 700. A tester showed it on running processes, with a Hadoop mapper and with `curl` in a script.

## The cause

[A task's sandbox](a-job-could-delete-the-store.md) has no network. It refuses a connection at every site alike, and the task hid the error.

## The fix

Linux counts failed connections for each network namespace. `RefusedConnections` reads a child's counters after each task.

| The counter that rose | The task fails |
|---|---|
| `OutNoRoutes`: an address that is not loopback, such as a name server's | Always |
| `AttemptFails` for TCP, or `NoPorts` for UDP: a closed port on loopback | Unless it also reached a server of its own by that protocol. It may have waited for that one to start |

The child then ends. Java remembers a failed lookup, and a job may remember its fallback, so the child's next task would not be counted.

The verdict must be the same at every site. So a sandbox has its own `/etc/hosts`, with `localhost` and the machine's name, and looks there first (`HostNames`).
If the counters rise while a child starts, the machine's own software uses the network, as NIS does. A task that raises them there is in trouble, and casts no vote.

## The tests

`SandboxRefusalsTest` and `ChildSandboxTest.aTaskThatGoesOnWithoutTheNetworkHasNoOutput`.

## What it costs

A correct job fails if it tries the network and does not need it, as a library does that sends metrics or looks for updates. The error says so. `try` has no sandbox, and gives no warning.
The executor reads two small files of the kernel's for each task in a child. A job that fails in this way starts a JVM for each task.

## What remains

Both of the following were mended later: see [What a task is shown](../what-a-task-is-shown.md).

The counters name no port. A task that reaches a server of its own can hide that it also tried a service of the site's on loopback.
Counting such a task as failed would make the verdict depend on whether its own server was up in time.

A lookup that asks only for IPv4 or only for IPv6, with `AI_ADDRCONFIG`, raises no counter. The C library sees that the host has only loopback, and gives up without a packet, even for `localhost`.
A tester showed it with `getent ahostsv4`, on running processes. A second address would make the library ask. That was tried: bubblewrap has no option for it,
and `ip address add` in the sandbox is refused even with `CAP_NET_ADMIN`, for root and for an ordinary user.
