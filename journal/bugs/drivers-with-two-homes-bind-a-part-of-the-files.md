# A job was bound to the parts that a second driver had not yet deleted

## How it showed

Two copies of one command had different homes and one folder. The second cleared the folder between the jobs just as the first listed it. The second job was bound to one of two parts for good, and committed 49 for 100.
A model that tested Hadoop jobs from outside found it, on running processes.

## The cause

Drivers take turns through a lock in their home. Nothing compared a job's input with what the job before it had written.

## The fix

`SharedDisk` remembers the parts that each job wrote, and follows the driver's own deletions and renames. A job is refused, before anything is bound, if its input paths cover a part that was not listed and has gone or been replaced.
A lock for the whole machine was considered instead. It would not reach a second machine that shares the folder, nor any other process that deletes a part.

## The test

`ApacheHadoopIT.aJobIsNotBoundToWhatAnotherProcessHasLeftOfItsInput`, for a folder and for a wildcard. `aDriverMayLeaveOutAPartItself` shows that sound work runs.

## What it costs

One of two overlapping commands may exit with 2, and must be repeated. A driver that removes or renames a part with `java.io`, and then reads that folder in a job, cannot be told from another process, and is refused too.

## What is left

What a driver reads of a folder itself, as to put a total into a setting, is not compared.
