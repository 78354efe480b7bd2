# A task ran `hadoop` by its path, and went on

## How it showed

A mapper fetched a list of blocked accounts with `$HADOOP_HOME/bin/hadoop fs -cat`, got none, and its result was certified. So it was with `/opt/hadoop/bin/hadoop`, and under `-D PATH`. A model that tested the connectors from outside found it.

## The cause

The only guard was a pair of stand-ins on the task's `PATH`. A parameter replaced that, and a call by path never met them.

## The fix

The stand-ins head every `PATH`, and `HADOOP_HOME` and its kin name their folder. For all other paths the sandbox's keeper fails a task that executes a `hadoop` or `hdfs` outside its own folders,
or looks for a missing `bin/hadoop` or `bin/hdfs`, which is all that a shell does when it searches. That holds for Hadoop jobs in Java too.
Refusing scripts that name such a path was not chosen: it misses computed paths, and refuses a script that only submits itself that way.

## The test

`OwnProgramsTest.hadoopIsNoticedInItsHomeAndOnAnyPath` and `HadoopCallsTest`.

## What remains

Without a sandbox only the stand-ins notice. A script that sets its own `PATH` with no folder named `bin` is not noticed if a shell does the search.
A task that only probes for a missing `bin/hadoop` fails too.
