# A streaming job's repeat was refused for its partitions

## How it showed

A model that checked a record of clients' requests submitted a streaming job with `--partitions 4`. Its repeat without that option exited 3, and so did `--partitions 1` for a job that had one partition by default.

## The cause

The command line gives Hadoop's default as the parameter `mapreduce.job.reduces=1`, and parameters are part of a job's identity.

## The fix

Unless the user gave that setting, the command line declares it with `JobRequest.layoutDefault`, and a repeat is compared without it. A number of partitions that is given is still compared.
The parameter itself stays, so the specifications of earlier jobs and of new ones are alike.

## The test

`SubmitTest.aParameterThatStandsForAnOpenSizeDoesNotMakeARepeatAnotherJob`, and `JobsIT.aStreamingJobsRepeatMayLeaveItsPartitionsOpen`.

## What it costs

Nothing.
