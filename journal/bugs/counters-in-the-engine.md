# Counters filled an engine's heap

## How it showed

The author of [the limit on counters](too-many-counters.md) found it by reading. An engine kept every task's counters beside its output, at about 80 bytes and the name for each:
1.3 GB for 90,000 maps with 120 counters. A job with far too many took 87 KB a task until it was failed, which needs a second site. So an engine that was far ahead of all others could fill its heap.

## The cause

An engine repeats a task's report when its coordinator has restarted, so it kept the whole message. Nothing bounded that, and `prepare` does not check counters at all.

## The fix

The engine numbers a job's counter names, and keeps two varints for each counter of a task (`CounterNames`, `KeptAttempt`). The names may take 1 MiB, four times what a job may have.
A task with a name beyond that is reported in full, and its counters are not kept. If it is asked for again it is computed again, and its output is not kept for later jobs.

The first plan was to have the coordinator pause such a job. That would not help a valid job or `prepare`. Sites also finish tasks in different orders,
so each could pause before it had run the tasks that another needs agreed, and the job would never fail.

## The test

`KeptCountersTest` runs the real planner, and measures what it keeps. For 400 tasks with too many counters that was 33 MB, and the limit is 2.7 MB, or 30 such tasks.
For 120 counters it was 13 KB a task, and the limit is 1 KB. It replaces a scenario that allowed a simulated engine, which has no heap, to run 30 tasks.

## What it costs

Nothing for a valid job. One with too many counters still uses cores until a second site has seen that too.
