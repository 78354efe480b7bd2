# The tracer without Perl

## The problem

A task's sandbox had a keeper of 1,190 lines of Perl, in the trusted base: one process for each sandbox, and a second program that installed the filter. It was to be Java, and each case of `LiveSiteTest`, `HadoopCallsTest` and `SandboxRefusalsTest` had to keep its verdict.

The keeper is no barrier: namespaces and overlays are. It notices when the sandbox would answer a task otherwise than the machine, and then gives the machine's answer or discounts the task.
Landlock, seccomp's own verdicts and overlays can refuse a call, but tell nobody who lacks root. A task that hides the error would be certified. So none of them can replace the keeper.

## How calls reach Java

| Option | Verdict |
|---|---|
| **ptrace from one Java thread, through JNA, with the filter from bubblewrap's `--seccomp`** | Chosen. It is the same design, so it keeps every verdict. The only native function is the C library's `syscall` |
| seccomp's notifications | Not built. A third less code, but a signal ends a notified `stat` with `EINTR`, so `SIGNALS_DURING_CALLS` would lose its verdict |
| FUSE in place of the overlays | Not built. Processes and sockets still need a filter, and every read would pass through Java |
| strace's log | Not built. It cannot answer a lock, or do a rename |

## Where the thread lives

| Option | Verdict |
|---|---|
| A JVM for each sandbox | Not built. We guessed 40 MiB and a third of a second each |
| A JVM for each executor | Not built. It needs a protocol, a class path and a life of its own, and `quorate try` would start it each time |
| **A thread of the JVM that starts the sandbox** | Chosen. Requests are method calls. When the thread ends, for whatever reason, Linux kills all that it traces |

The owner of a user namespace has its capabilities from outside, and `/proc/PID/root` shows the task's files. Sharing a JVM has four catches:

- **The JDK's reaper** waits for the JVM's own children, and would take a traced child's stop for its end. So the outer layer's shell stays, untraced, and bubblewrap is its child. The keeper waits with `__WNOTHREAD`. All that it traces descends from the JVM, as Yama's first level asks; the machine had no Yama, so that was not run.
- **A process with threads enters no namespace.** The first version ran `nsenter` for three steps. But no tool makes `fspick`, which needs the caller inside. So an idle shell of the outer layer is the keeper's puppet: the keeper sets its registers, and it makes the call. Once it could fork, `nsenter` was needless.
- **Closing any descriptor of a file gives up the process's locks on it.** The keeper opens the machine's file to answer a task's `flock`. If the JVM itself has locked that file, the descriptor stays open and the task fails.
- **The heap is the executor's.** The names that a task has used may take about 64 MiB. Those that neither view has are then forgotten, and beyond that the task fails. Perl had no bound.

One guess was wrong: that bubblewrap reads its filter as it starts, so that the empty pipe would hold it until it is traced. It reads it after its first fork, and some sandboxes started untraced. Those failed at `execve`, since a call that is handed to no tracer gets `ENOSYS`. A line end now comes first.

## What it costs

Old and new in turn, three JVMs each, on JDK 17, as root, with the JVM and its sandboxes on one core of a host with a load of about 70. Each JVM first traced 100,000 calls or so.

| | Perl | Java |
|---|---|---|
| A JVM's first sandbox, which is the trial of the host | 390, 345, 427 ms | 505, 483, 479 ms |
| A later one's start, until a shell may run its task (the median of 15) | 248, 237, 209 ms | 173, 134, 112 ms |
| `test -e` on a path of five names | 67, 57, 62 µs | 43, 46, 35 µs |
| 300 rounds of `echo x \| cat` | 1.7, 1.5, 1.4 s | 2.0, 1.3, 1.3 s |
| `ls -lR` of 8,800 files | 2.2, 2.5, 2.6 s | 2.2, 2.3, 1.8 s |
| `LiveSiteTest`, on three cores, one run | 84 s | 37 s |

In a JVM that had traced nothing yet, the `test -e` took 62 to 77 µs against 54 to 66, since the compiler shared the core. With three cores, both took over 120 µs, probably because each stop wakes another core.

It is not less code: 4,300 lines with imports and comments, for 1,190 dense ones. A quarter of it stands in for what Perl has built in: files, structures and system calls.

## Sockets that no mount hides

A task could change a call's address after the keeper has read it, and so reach a socket in a folder without an overlay. From its version 9, Landlock keeps a process from all Unix sockets that were made outside its domain, whatever their paths.
A domain forbids mounts, so it must begin after bubblewrap's. The keeper makes the command's process its puppet for that, just before `execve`. It allows links and renames between folders, and the few sockets that a task may call.

The `mv` that moves a folder for a task runs untraced, and a task can replace it. So it gets a domain too. `SocketBarrierTest` has both cases.

### Older kernels

Whether a call is allowed depends on the socket to which its path leads when Linux follows it. An ordinary user can have a say at three points:

- **Before the call**, by seccomp or ptrace. A filter sees only the address's pointer. A tracer sees its bytes, but another thread can change those, or a link on the way, before Linux reads them.
- **On the path**, by mounts. A mount needs a name that exists, so it cannot cover a later socket. Its folder could be covered only by an overlay, which Linux refuses on a folder with a mount below it and on some file systems, or by a copy, which hides every later file from a task that the machine would show it to.
- **At the socket**, by a security module. Landlock is the only one that needs no root, and it had no such right before version 9.

What remains is to refuse Unix sockets altogether, or to make each call in the task's place. The first fails every task that looks up a user through nscd or SSSD, or uses Python's `multiprocessing`. The second shows servers the keeper as their caller, and has it wait whenever the task would. Both give honest tasks other answers than the machine's.
