# Leads about the client

## How it showed

Models that tested the clients and the operator's tools from outside listed these, mostly from reading.

## The cause

1. Nobody checked whether the output could be written, so `jobs --json >/dev/full` exited 0.
2. `refill` took a site's first trouble for a lack.
3. HDFS puts a stack trace into its messages, which reached the client's warnings.
4. A site that stopped in mid-upload kept a part of `from-job` on the client's disk, whose room the others waited for.
5. `refill` skipped a removed dataset that an open job reads.
6. `refill` always hashed at normal priority, so it waited for a high job.
7. `get --only` called a job unknown on the word of f+1 sites.

## The fix

1. The command exits 2, unless its output is a pipe, whose reader may leave.
2. The site is asked again for four seconds, unless it reports damage.
3. A site's words end before a trace.
4. Such an upload is broken off after 90 s without progress, and resumed.
5. Those datasets come first.
6. It takes `--priority`. The default stays, since reading all datasets at high priority would slow the night. That an idle standby pauses lower work is not mended.
7. It takes n-f.

## The test

1: `MainTest.outputThatCannotBeWrittenIsAFailure`. 2: `DatasetsTest.refillOutlastsAPassingTroubleAndReportsALastingOne`. 3: `SiteFailureTest.aStoresStackTraceIsLeftOut`.
4: `FromJobTest.aSiteThatStopsInMidUploadGivesUpThePartWhoseRoomOthersMayNeed`. 5: `DatasetsTest.aRemovedDatasetIsNeededWhileAnOpenJobReadsIt`. 6 has none. 7: `GetOnlyTest.aFoldersJobIsUnknownOnlyOnTheWordOfAllButTheFaulty`.
