# Scripts as tasks

## The problem

A script is a process that we do not control, and its output gets a vote. Three things can go wrong that a Java task rules out:
its output can stop early and still look whole; it can depend on the site, through its environment or what an earlier task left
behind; and it can outlive the task. A truncation is the worst of them, since a cause that repeats, such as a limit on memory,
would cut the output at the same place at two sites. Nothing here was a question of speed, and no option was timed.

## When output counts

| Way to a short output | What was chosen | What was not |
|---|---|---|
| The script is killed, or exits with an error | Its pairs are thrown away with the task | |
| An early stage of a pipeline is killed, and the last exits with 0 | Every stage's status is checked, and only SIGPIPE is forgiven | `pipefail`: it fails `sort \| head` whenever `sort` is still writing, which depends on timing |
| The script exits while a child still writes. The JDK closes a process's pipes when it exits | A shell stays until a `cat` behind the script has seen the end of the stream | Killing the children at exit: the cut would fall anywhere |
| The script exits with 0 in the middle of its input | The shell then tries to read one more byte, and fails the task if it gets one. A parameter allows it, for `head` | Noticing a broken pipe, as Hadoop does: input that fits the pipe never breaks it |
| Our own thread stops feeding it | stdin is closed only after the last chunk | |

A script that buffers its input and stops within its last buffer cannot be told from one that read everything. It then does the same
at every site, so the result is the script's own.

An exit code needs f+1 sites, like an exception. A signal or a hang needs 2f+1, like a dead JVM, since the kernel's out-of-memory
killer at one weak site and one liar could otherwise fail any job.

## Order

The kernel already makes a map's order of emission irrelevant. A last reducer's order is kept for Java jobs, where keys arrive sorted
and the author can see what is emitted. But a Python reducer that collects into a set is ordinary, and would dispute every task. So a
reducer's lines are sorted too. That would undo a `-k2,2nr`, so asking for an order of keys keeps the order of emission, as does
`quorate.keep.order`.

The API's combiner folds one key's values into one value. A script may emit anything, and one process for each key is out of the
question. So the adapter sorts a map's whole output itself, and runs the combiner once on all of it. Running it for each spill, as
Hadoop does, would let memory change the digest.

## What tasks share

Each run has copies of the shipped files, not links: a script that appends to one would change the next task's input, and would do so
alike at two sites. The price is a copy for each task. The environment is built from nothing but `PATH`. It is written to a file that
the shell reads, since a JVM in the C locale garbles arguments that are not ASCII, and every such site would garble them alike.

## No process is left

`Process.descendants` misses a child whose parent has gone, and nothing in the JVM runs when it gets SIGKILL. So the script has a
session of its own, and a second shell holds a pipe from the JVM and kills the group when it closes. On a lab with Spark clusters,
eight sleeping processes, half of them orphans, were gone after a cancel, and again after their sites were killed. That missed
`timeout`, which makes a group of its own: what it ran outlived a finished job, and a killed site. So the shell now kills every group
of the session. A daemon is [known by its environment](bugs/daemon-outlived-its-task.md).
