# Following every path

## The problem

The keeper [asked the machine](asking-the-machine.md) at a few rare calls, and looked at all else every 50 ms. A task could still be certified with another answer than the cluster's:
by `/proc/NUMBER`, by a named pipe that it held only briefly, by a name that changed between two looks, by System V's IPC used by its number, and by all that a 32-bit program,
`io_uring` or a process with unreadable memory did. Around the gaps stood five detectors: expiring mounts, inotify, a search of the upper layers for refused writes, another for access times, and a list of places that had become writable.

The rule is now: **a task stops for the keeper at every call that names a file, a process or a service.** The keeper follows the path in both views. If a name on the way differs, it makes the overlay forget it.
If that does not help, the outcome does not count. It also sees how each change ends, and fails the task if the sandbox refused what the machine allows. A call that it cannot follow fails the task.
The polling and the five detectors are deleted. The calls are one table, `system-calls`.

| Case | Now |
|---|---|
| `/proc/NUMBER`, also by a link or a relative path; a listing of `/proc`; the tables of sockets and locks | The task fails, unless the process is its own. All its processes but the first get numbers beside the site's, the JVM too |
| A named pipe of the site's | The `open` is refused, and the task fails |
| A name that the site changes, the JVM's own jars and a script's interpreter too | The next call sees the change, or the task is run again |
| IPC by a number that the task was not given | It fails |
| A 32-bit call, unreadable memory, `ptrace`, a seccomp listener, `mount`, `chroot`, inotify on a file of the site's | It fails |
| `io_uring` | `EPERM`, as under `kernel.io_uring_disabled` |
| A call that is newer than Linux 6.12 | `ENOSYS`, as on that kernel |
| A read of a place that the sandbox cannot write | It is allowed. Before, it failed the task |

Quorate's own code listed `/proc` after each task, to kill daemons. Now the keeper reports them, and their sandbox is closed. Only a streaming command's guard may still list it.

## How the call gets to the keeper

A signal ends the wait for a seccomp listener with `EINTR`, unless its handler asks for restarts. Those of dash and Python do not. With every `stat` handed over, `test -e` could be false because a child had just ended.

| Option | Result |
|---|---|
| The listener, with `WAIT_KILLABLE_RECV` | It protects only the time after the keeper has taken the call |
| The listener, and run a task again after a gap in the calls' numbers | A gap names no thread, and a restarted call leaves one too. Shell scripts would be repeated at random |
| Add `SA_RESTART` to every handler | An alarm would no longer end a `read`: another wrong answer |
| **`SECCOMP_RET_TRACE`, with the keeper as the tracer** | Chosen. No signal ends such a stop. It also shows a call's result, which made the detectors of refused writes needless |

The guess that a tracer is much slower than a listener was wrong. A loop in C with 50 µs of work for each call and 20 µs in the keeper took 56 µs without either, 79 with the listener and 80 with the tracer.
With 18 busy processes on its three cores it took 401 and 494, 589 and 608, and 249 and 649 µs.

It needs the processor's registers, so the table has only amd64 and aarch64, where it had five. Only amd64 was run.

## Signals that a task ignores

Tracing has a side effect of its own: Linux wakes a traced thread for a signal that it ignores, such as a child's end. A long write to a pipe then returns early, which `python3 -u` would not notice.

The first mend looked at the thread that took the signal, on the guess that another would hardly ever be the one that was woken. That was wrong. A program with a busy second thread had its write cut in 20 runs of 20, and 10 of them counted.

But Linux sends that signal only when the tracer reaps the child. So the keeper first makes all threads of the parent stop, and has each go on with the wait or write that this has ended. Now 20 of 20 writes are whole.
So were ten runs that wrote 32 MiB each while three threads started processes. Those failed at first, because the stop at a call's end withdraws the request for another.

Then people who had not written this ran about 40 ordinary programs in the sandbox and outside it: shell tools, Python, Node, Java, C++, Go, Ruby, R and SQLite. These went wrong:

| What happened | Cause | Now |
|---|---|---|
| `sendfile`, `recvmsg` with `MSG_WAITALL` and a long read of `/dev/zero` returned early, and that counted | The keeper knew five calls that a signal shortens | `transfers.pl` has a table of how each goes on |
| After that, so did `splice` and a read with `SO_RCVLOWAT` | The table named the reads that a signal shortens | It names those that none does. Any other goes on, or the task is run again |
| C++'s `cout` or Java's gathering write, beside a thread that starts processes, never counted | Every `writev` was taken for a short one | It goes on buffer by buffer |
| Nor did a program with threads that signals its own group, or suspends a child | Only a child's end was foreseen | One rule: from before such a signal is sent until after, the receiver's threads stop at the end of each call |
| Four blocked writers beside many children: a segmentation fault in 3 runs of 3 | A second stop came after Linux had set a thread back to repeat its call. The register for the result then held the call's number, 1, which looked like one byte written, and the thread was set back twice | The keeper compares the instruction pointer with the call's return address. No crash in 7 runs |
| A wait of 0.5 s in `epoll` did not end while signals kept coming | Each began the timeout anew | The keeper ends it, never early, and after three timeouts at most |

To keep the signal from being sent, the keeper would have to stop tracing the receiver, whose calls would then fail. Watching every call of every thread would double the stops of the table below and add them to each read and write.

What is left: the keeper cannot foresee a signal from a timer, so a process with threads that ignores one is run again. On aarch64 a call that was cut short cannot go on, and the task is run again.
The machine itself is less steady than the sandbox here. While `posix_spawn` blocks signals in one thread, a child's end cuts another thread's write short.

## What it costs

One run each, old and new in turn, as root at a load of 150 to 200 on 32 cores.

| | Before | Now |
|---|---|---|
| `stat` of a path | 2 to 3 µs | 52 to 55 µs |
| `fstat`, which the C library makes with an empty path | not timed | 20 µs |
| 300 rounds of `echo x \| cat` | 1.7 s | 3.8 s |
| `ls -lR` of 11,000 files | 0.16 s | 2.8 s |
| A JVM that opens 200 jars, three times | 0.46 to 0.59 s | 0.69 to 0.74 s |
| A verdict | 14 to 139 ms | 1 to 7 ms |

The guess was 20 µs for each call. That is the stop alone; the rest is the walk in Perl. Reads and writes do not stop.

The guess that a process for each line pays most was wrong too. 30,000 queries of SQLite, each its own transaction, took 0.3 s on the machine, 3.6 s before and 19 s now (one run each).
That was on a host with idle cores, where a stop takes 110 to 200 µs, probably because two cores must wake. Letting the keeper spin before it sleeps gained nothing on a busy host: 38 to 59 µs for a `stat` against 37 to 41.
`fstat` could pass unseen by its flag `AT_EMPTY_PATH`, but Linux takes a path with that flag too.

Whole jobs, on a lab with four cores a site, old and new in turn. The host's load was 110 to 150, so the figures are rough. Every answer was checked.

| Seconds | Before | Now |
|---|---|---|
| Python counts 32 files of 7 MB, as a lab's first job | 19.6, 14.1, 14.6 | 18.0, 21.8, 13.7 |
| The same again | 13.2, 13.4, 9.8 | 13.7, 18.3, 11.6 |
| A query of SQLite for each of 40,000 lines | 11.7, 15.8, 8.0 | 12.3, 17.5, 10.1 |

## What the keeper does not see

- That a task means a process of the site's, if that has started after the sandbox and has drawn the number of a living one of the task's. Each site draws its own numbers. It [does see that now](bugs/a-process-with-a-tasks-number.md).
- A task that changes a path's bytes while it is stopped. The keeper is no barrier, and such a task misleads only itself.
