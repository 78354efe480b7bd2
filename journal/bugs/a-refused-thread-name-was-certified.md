# The refusal of a thread's name was certified

## How it showed

At sites that ran as root, a mapper that wrote to `/proc/self/comm` was certified with `Read-only file system`. A model that tried to break the sandbox's fixes found it.

## The cause

The keeper let that refusal pass unnoted.

## The fix

The first had the open make a file in memory, and failed a task that then read a `comm`. But `stat` and `status` showed the old name, and such a task counted.

Now the name is really set. When a task opens the `comm` of a thread of its own process for writing, the keeper mounts that one file over it, from the outer layer's `/proc`, which is not read-only. If it cannot, the task fails as for any write to `/proc`.

Failing every task that names a thread and then opens `stat` or `status` was rejected. A child inherits the name, so all its children would have to fail too, and libraries read `status` for their memory.

## The tests

The coordinator's `SandboxTest.itCanNameAThread`, `itFindsThatNameWhereverLinuxShowsIt` and `itCanNameAnotherThreadOfItsProcess`.

## What it costs

At such a site, the keeper forks once for each thread that is named this way.
