# A default in the job's jar beat the file that was shipped to override it

## How it showed

A jar bundled `rates.properties` with a rate of 1, and `-files` shipped one with 7. The job committed 100, where a cluster gives 700.
A model that tested Hadoop jobs from outside found it, on running processes, by comparing with HDFS and YARN 3.5.0.

## The cause

The task's class loader searched the working directory last. YARN puts it first on the class path.

## The fix

With [a new JVM for each task](../a-jvm-for-each-hadoop-task.md), `Container.classPath` gives YARN's order.

## The test

The case `surroundings` of `AgainstYarnIT` prints every copy of one resource in the order of the class path. `ContainerTest` pins that order.

## What it costs

The start of a JVM for each task; [the design](../a-jvm-for-each-hadoop-task.md#what-it-costs) has the figures.
