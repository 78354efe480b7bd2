# The system class loader lacked a Hadoop job's jar

## How it showed

A mapper read an optional list of stop words with `ClassLoader.getSystemResourceAsStream`, got null, and committed the words that a cluster drops.
A model that tested Hadoop jobs from outside found it, on running processes, by comparing with HDFS and YARN 3.5.0.

## The cause

Only a class loader of the task's own had the job's jar.

## The fix

There is [a new JVM for each task](../a-jvm-for-each-hadoop-task.md), and the job's jar is on its class path.

## The test

The case `surroundings` of `AgainstYarnIT` looks for the job through the system loader, and counts the loaders that a task can reach.

## What it costs

The start of a JVM for each task; [the design](../a-jvm-for-each-hadoop-task.md#what-it-costs) has the figures.
