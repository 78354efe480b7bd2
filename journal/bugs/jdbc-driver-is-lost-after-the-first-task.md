# Only a JVM's first Hadoop task found the job's JDBC driver

## How it showed

A mapper and a reducer both asked `DriverManager` for an embedded database, and caught its exception. The job committed `map=found reduce=unknown`; on a cluster both find it.
A model that tested Hadoop jobs from outside found it, on running processes, by comparing with HDFS and YARN 3.5.0.

## The cause

`DriverManager` looks for drivers once in each JVM, and hides those of other class loaders. One JVM ran many tasks, each with a new loader.

## The fix

There is [a new JVM for each task](../a-jvm-for-each-hadoop-task.md), which ends every leak of this kind.

## The test

The case `surroundings` of `AgainstYarnIT` asks for a driver in two maps and a reduce.

## What it costs

The start of a JVM for each task; [the design](../a-jvm-for-each-hadoop-task.md#what-it-costs) has the figures.
