# What a task is shown

## The problem

Every site's sandbox refuses the same things, so no vote notices a task that goes on without them. Release 0.1.0 hunted for such tasks with
strace, a hook in Python, an agent that rewrote three exceptions of the JDK, a search of stderr, and trial writes to the scratch disk.
Five ways to a wrong result remained, and correct jobs failed: a site's log, SQLite, `node`, `ls`, an optional file.

The same commands were then run on Hadoop 3.5.0 with HDFS and YARN. All of those correct jobs work there. A command that misses an unshipped
file goes on without it there too. A needed file and an optional one make the same system calls, so a detector can only move cases between "wrong" and "stops".

The rule is now: a task gives the answer that it gives on that cluster, or the job fails with the reason. `AgainstYarnIT` compares the two.

## Files

| Option | Result |
|---|---|
| Read-only, with detectors | The release. On a prototype without them, streaming maps took 3.5 s in place of 6.5 s, and a shell loop 9.1 s in place of 24 s |
| Let writes through to the machine | A job could change the profile of the site's user, and so leave the sandbox |
| One overlay on `/` | Linux refuses an unprivileged overlay on a folder that has a mount below it |
| Overlays on `/tmp` and on folders that the operator declares | The prototype. An ignored write to any other folder was certified: 1, where the cluster gives 7 |
| One overlay on each top folder | Copying up a folder of root's fails with `EOVERFLOW`, so an ordinary user could not write to `/srv/site` |
| **Find what the user may write, overlay the top folders above that, and put the foreign folders on the way into the upper layer** | Chosen. It needs no setting. All else is refused on the machine too |

A folder with a mount below it is rebuilt in memory, entry by entry. `OrdinaryUserTest` makes 22 writes inside and outside the sandbox, and expects the same outcomes.

The search took 1.8 s for an ordinary user on the build machine (6.3 s with cold caches), and under 0.4 s for root. It is repeated after a minute.
A sandbox starts in 106 to 143 ms, with 63 listening sockets and a load of 37 on 32 cores. Earlier measurements of the old one gave 24 to 78 ms.
An overlay cannot be reset while it is mounted, so a task that leaves a change costs a new JVM. The prototype's maps took 12 s in place of 6 s if each left a file in `/tmp`.

## A full disk

| Option | Result |
|---|---|
| Trial writes, the agent and stderr | The release. One large `fallocate` left no trace, and one job could fill two sites' disks |
| A preallocated image, or a project quota | Mounting one takes root |
| A tmpfs of the job's size | The first idea. All sites refuse the same write, but a task that hides the error is still certified with another answer than the cluster's |
| **A tmpfs that refuses nothing, and an executor that kills a task which holds more than the job's size** | Chosen |

So a task either had every write succeed, or fails. The executor looks every 10 ms. A task that passes its size only between two looks succeeds, with the right answer;
sites may then differ on whether it failed, as they may on its heap. A task starts only when its size fits the free memory and swap, beside what this executor's other tasks have reserved.
That is bookkeeping, and other programs can still take the memory. Linux then kills the child first. If it kills any process during a task, the outcome does not count.
Two settings would make a tmpfs refuse writes, `vm.overcommit_memory=2` and `ulimit -f`, so such a machine runs no such task.

The price: a command that sorts 20 GB in `$TMPDIR` needs that much memory or swap, and must say so. The kernel's spills and the adapters' own sorting stay on the disk, since our code hides no error.

## The network

Linux counts packets without a route for each network namespace, but names no port. So a task with a server of its own could hide a call to the site's.

| Option | Result |
|---|---|
| Fail on any refused connection | A task that tries its own server too early would fail at random |
| Listen on the site's ports inside the child | The prototype. The verdict was a file that the task could delete |
| **A routing rule that makes each port on which the machine listens unreachable** | Chosen. The call raises the same counter as one to another host, and the task has no rights in the namespace that owns the rules |

An earlier attempt to give loopback a second address failed, since it was made inside bubblewrap. `unshare` now makes the network first. With that address, glibc sends the lookups that it used to give up.

An overlay cuts Unix sockets off without a trace. Those of services are mounted back, as they were reachable before. Those in temporary folders include JVMs' attach sockets, so they lead to a decoy in the executor, and a call fails the task.

## `quorate try`

It runs all of a trial in one child JVM in the same sandbox, and empties the working folder after each task. Hiding the user's own folders was considered, and dropped:
they often hold the interpreter. So the user's machine is the site, and an absolute path finds the user's file. The check before a job is bound covers that.

## What remains

Of 73 commands in `AgainstYarnIT`, four were certified with another answer than the cluster's: the abstract socket, the process, the lock and the `rename` below.
The kernel records none of the following, so a task that hides the error is certified:

- A call to an abstract Unix socket, or a datagram to a socket in a temporary folder. Java 17 cannot bind a decoy for either.
- A look for one of the site's processes. They are hidden so that a task can signal none.
- A lock that the site holds on a file in an overlay is not seen, and `rename` of a folder of the site's gives `EXDEV`. `mv` copies instead.
- A write that the user may make is refused if the search did not prepare it: to a file of another owner or group of over 4 MiB, or beyond 32 MiB of such files; to anything of another
  owner inside the user's own folder; beyond the 1,000 shallowest places; in a folder that became writable since the search; deeper than three levels on NFS; or on a file system that takes no overlay, such as FUSE.

Each of these is a look at the machine's live state, which the sandbox must hide so that a job cannot signal or reach the site's processes. Decoys could make some of them
loud, one by one, but not `kill -0` on a number from a file, nor the `EXDEV`. Closing the whole kind takes either a tracer of system calls, which is the detector that was just deleted
and fails correct jobs, or no isolation, which once let a job delete the store. Neither was built.

Everything was run on Linux 7.3 and bubblewrap 0.12. That 5.11 and 0.11 suffice was not tried. Before Linux 6.6 a tmpfs has no user attributes, so making a site's folder anew after deleting it may fail.
