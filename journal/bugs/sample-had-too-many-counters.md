# A sample had too many counters

**Found by** a model that tested the engine from outside.

**How it showed.** A sorted job with one counter for each of 300 files failed with "a task may have 256 counters", though each task had one.

**The cause.** The sample for the ranges gives one mapper windows of all files, and held it to a task's limit.

**The fix.** The sample's counters discard what they are given, and have no limit. A new mapper for each file was considered, and dropped: one that loads a table in `start` would load it thousands of times in a row.

**Test.** `AdapterRunTest.aSampleMayMeetMoreCountersThanOneTaskMayHave`.
