# One map's time zone stayed for the next

## How it showed

With `NLineInputFormat`, one map called `TimeZone.setDefault`, and the next map of that file wrote 2023-11-15 for 2023-11-14.
A model that tested Hadoop jobs from outside found it, on running processes, by comparing with HDFS and YARN 3.5.0.

## The cause

Several Hadoop maps can start in one of the kernel's splits. The engine restored the JVM's defaults only between its own tasks.

## The fix

There is [a new JVM for each task](../a-jvm-for-each-hadoop-task.md). The adapter starts it, and not the engine, since only the adapter knows where one map ends.

## The test

The case `surroundings` of `AgainstYarnIT` has two maps of one file. Each changes the zone, the locale, a system property, a security property and Hadoop's default resources, and reports whether it found them changed.

## What it costs

The start of a JVM for each task; [the design](../a-jvm-for-each-hadoop-task.md#what-it-costs) has the figures.
