# The tracer without Perl

Nothing here is built or measured. It comes from reading the code, and from what we know of Linux's interfaces. Only Landlock's version on the build machine, 11, was asked.

## The problem

A task's sandbox has a keeper of 1,100 lines of Perl, which is in the trusted base. It should be Java, or less, and each case of `LiveSiteTest`, `HadoopCallsTest` and `SandboxRefusalsTest` must keep its verdict.
The keeper is no barrier: namespaces and overlays are. It notices when the sandbox would answer a task otherwise than the machine, and then gives the machine's answer or discounts the task.
Landlock, seccomp's own verdicts and overlays can refuse a call, but tell nobody who lacks root. A task that hides the error would be certified. So none of them can replace the keeper.

## Part by part

| Part | Lines | Its tests | Without Perl |
|---|---|---|---|
| `signals.pl`, `transfers.pl` | 356 | Ignored signals, timers, `signalfd`, short transfers: about 25 cases | **Deleted**, if calls come by seccomp's notifications in place of ptrace. Only a traced thread is woken by a signal that it ignores |
| `tracer.pl`, `filter.pl`, `table.pl` | 125 | `SIGNALS_DURING_CALLS`, `RING`, `STOPPED_PROCESS` | Java writes the filter, and reads notifications. Bubblewrap's `--seccomp` gives no listener, so a launcher must install it |
| `names.pl` | 162 | Names that come, go or are replaced; `HadoopCallsTest` | The same logic in Java, on `/proc/PID/root` and `/proc/PID/mem` |
| `changes.pl` | 161 | Renames, links, newly writable places | The same, but it needs each call's result, which a notification lacks. It must predict that from the machine's rights, or make the call itself |
| `services.pl` | 151 | Locks, sockets, processes, shared memory | The same in Java. `flock` and `F_OFD_GETLK` need native calls |
| `keeper.pl`, `views.pl` | 231 | All | A JVM has threads, so it cannot enter a user namespace. `nsenter` could start one there, at 40 MiB and half a second for each sandbox |

## What stands in the way

- **JDK 17 makes no system calls.** The foreign function API is final from 22. Until then it takes JNA, a library with native code.
- **A signal can end a notified call** before the keeper has received it, so that `stat` fails with `EINTR`. That is why the keeper uses ptrace. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` (Linux 5.19) covers only the time after that. So `SIGNALS_DURING_CALLS` would lose its verdict.
- **A launcher** between bubblewrap and the task must install the filter and hand its listener out. No common tool does only that. `crun` can, but would replace bubblewrap.

## The options

| Option | Keeps every verdict | Less code |
|---|---|---|
| ptrace from one Java thread, through JNA, with the filter from bubblewrap's `--seccomp` | Should, being the same design | No: perhaps twice the lines, and a second JVM for each sandbox |
| Notifications, read by Java | Not that of `SIGNALS_DURING_CALLS` | A third less |
| A FUSE file system in place of the overlays | For names, changes and locks, since each reaches the daemon with its result | Processes and sockets still need a filter, and every read would pass through Java |
| strace's log | No: it cannot answer a lock, or do a rename | Yes |

We would take the first, once the least JDK is 22, so that it needs no JNA. It is the only one that keeps all verdicts, and it is not smaller.

Landlock can add one thing. From its version 9 a process can be kept from the Unix sockets that were made outside its domain, whatever their paths.
That would stop a job that deceives its tracer, on such kernels. It must be applied inside bubblewrap, since a domain with rules on files forbids mounts, and it must allow links and renames between folders.
