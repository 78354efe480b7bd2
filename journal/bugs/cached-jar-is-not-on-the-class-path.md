# A cached jar was not on a Hadoop task's class path

## How it showed

A jar of plug-ins was shipped with `-files`. `ServiceLoader` found none of them, and the job committed 100 for 700.
A model that tested Hadoop jobs from outside found it, on running processes, by comparing with HDFS and YARN 3.5.0.

## The cause

YARN's class path ends with every jar in the working directory. The task's class loader had only those of `-libjars`.

## The fix

With [a new JVM for each task](../a-jvm-for-each-hadoop-task.md), `Container.classPath` adds each link whose name ends in `.jar`. YARN leaves their order to the disk; here they are sorted, so that sites agree.

## The test

The case `surroundings` of `AgainstYarnIT` finds its JDBC driver through a service file in a cached jar. `ContainerTest` pins the class path.

## What it costs

The start of a JVM for each task; [the design](../a-jvm-for-each-hadoop-task.md#what-it-costs) has the figures.
