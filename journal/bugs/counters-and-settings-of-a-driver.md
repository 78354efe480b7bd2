# A driver's counters and settings were not Hadoop's

## How it showed

`getCounter("Bad records:", "seen")` read 0 where the local runner has 1000. Tasks found `dfs.block.size` unset, and an empty setting empty where Hadoop gives the default. A tester found these, on running processes.

## The cause

Group and name were joined with `::` and split at the first, so `a:` and `b` were the same counter as `a` and `:b`.
Only the current names of settings were shipped. Hadoop learns the older names of HDFS late, so a driver that set one early had nothing under the current name, and tasks never learnt them. Hadoop ships settings as XML, which loses empty values.

## The fix

`CounterName` keeps `GROUP::NAME` wherever that splits rightly. Those names use up every text with `::`, so the others are escaped to hold a single colon.
Tasks load the older names of HDFS. An older name that the driver used fills a current one that is unset, and is shipped beside it, which also serves a driver's own deprecations. Empty settings are not shipped.

## The test

`ApacheHadoopIT.oddCountersAndSettingsAreHadoops` compares with the local runner. `StreamingTest.countersWithColonsStayApart`.

## What it costs

Odd counters have new names in receipts, and an escaped name counts towards the limit of 256 characters. A job's identity includes the spelling of its settings.

## What is left

`LazyOutputFormat` was [mended later](lazy-output-had-empty-parts.md).
The guide allowed a task 256 counters, but Hadoop's own class stops at 120, here as in the local runner. That fails the job, and the guide is corrected.
