# A test of a broken folder failed now and then

## How it showed

`ClusterFaultsTest.remakesOutputsElsewhereWhenSparksFolderBreaksAndReportsTheMachine` once waited two minutes for a machine's problem. Its job was right. A full build found it.

## The cause

It is inferred, since the engine's log was gone and the failure did not recur. An idle executor's folder is probed every 10 s, so the broken one most likely did not stay a live executor's.
The test had run straight after one that pauses the driver, whereupon Spark may replace the executors. It took the first shuffle folder that it found, which can be that of an executor that has ended or is about to.

## The fix

The test breaks the folder of its own job's files, and the tests that pause the driver run last. Its fault, limits and assertions are the same.

## The test

That test.

## What it costs

Nothing.
