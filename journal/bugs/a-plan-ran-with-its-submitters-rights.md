# A job's plan ran with its submitter's rights

## How it showed

A jar's `plan` made a folder on the machine that submitted it. The model that wrote the sandbox listed it in the known issues, with a test.

## The cause

The client needs the plan's rounds to lay the job out, and so ran `plan` in its own JVM.

## The fix

A jar that is not the client's own is planned in a JVM under bubblewrap (`PlanningSandbox`). It reads the system's folders and the jars, writes to memory, and has no network, so it sees neither the submitter's files nor the client's key.
Only a few numbers come back (`PlanOutline`), never an object.

| Option | Against it |
|---|---|
| A task's sandbox | It shows the submitter's files and key, and needs bubblewrap 0.11, Perl and a tracer at every client |
| A security manager | Java 24 has none |
| Refusing without bubblewrap, with no way on | Clients on macOS, or in a container, could submit no jar |
| Having the sites plan | A new message, and a vote before the job is bound |

## The test

`PlanningInTheClientTest`.

## What it costs

The first submission of a jar with its parameters starts a JVM. Built-in, streaming, Hadoop and SQL jobs start none. A `plan` no longer sees the client's files, environment or system properties, which the sites never did.

## What remains

A Hadoop driver is meant to use its user's files.

At first a client that could not make this sandbox planned in its own JVM. It now refuses, and so does `try --jar`, unless the user gives `--trust-jar`. That keeps macOS usable at the price of one option.
A jar on the program's own class path needs none, since the program runs it already. That covers built-in, streaming, Hadoop and SQL jobs. Having the sites plan would need no option, but a vote before each binding.

## A slip

The sandbox turned the documented exit code 70 of a `plan` that calls `System.exit` into 2. `JobsIT.aJobThatExitsWhileItIsPlannedCannotPassForCommitted` showed it, and it is 70 again.
