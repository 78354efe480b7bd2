# A driver could not read its job's counters

## How it showed

`getCounters` threw after the job had committed, if the job had over 120 counters. The guide allows about 5,000. A tester found it, on running processes.

## The cause

Hadoop's class of counters has one limit for a task and for a whole job, and another of 50 groups.

## The fix

The driver lifts both limits as it starts. Tasks have another copy of Hadoop, and keep them.

## The test

`ApacheHadoopIT.aDriverGetsMoreCountersThanOneTaskMayHave`.

## What it costs

Nothing that is known.
