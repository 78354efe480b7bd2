# A site's settings for Java's log failed a task

This design has been replaced: see [What a task is shown](../what-a-task-is-shown.md).

## How it showed

The sites had `java.util.logging` write to a file of theirs. A mapper that logged one line failed with "Read-only file system", and the sites voted for that failure.
A tester showed it, on running processes.

## The cause

A child JVM inherits its executor's system properties. Java opens the log at the first message, which came during the task. [Only refusals at a child's start](a-task-went-on-without-a-folder.md) are put down to the site.

## The fix

A child has its own settings for `java.util.logging`, as it has for Log4j. They send messages to stderr, as the JDK's do.

## The test

`SandboxRefusalsTest.aTaskMayLogThoughTheSiteKeepsJavasLogInAFile`.

## What it costs

The executor writes one more small file for each child. A site cannot choose where or what a child logs.

## What remains

Other software of a site's may first write a log during a task, such as a wrapper around a program, or a class named by `java.util.logging.config.class`. The task fails there, and the error blames it.
The refusal does not tell who chose the path. To count every such write as the machine's trouble would stall each job that really writes outside its folders, instead of failing it with the reason.
