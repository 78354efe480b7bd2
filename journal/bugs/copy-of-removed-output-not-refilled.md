# A copy of removed output could not be refilled

## How it showed

`dataset from-job`, `output rm`, and then a site lost its disk. `quorate sites` advised repeating `from-job`, which exited 0 and sent nothing.
The repeat also succeeded for any files that another client had bound under that name and labelled with the job's ID.

The review of commit 4742309 found it, and showed it on running processes.

## The cause

Without the output, the command fell back to `adopt`, which only hashes what each site has. No call could read a dataset back, and the label was all that tied it to the job.

## The fix

A site serves the uploaded files of a bound dataset to a client that may submit. The repeat fetches the parts from there, checks them against the receipt as `get` does,
and goes on like the first run. If the files are not the job's parts, it exits 3.

## The test

`FromJobTest`, and `SiteFilesTest.aCopyOfAJobsOutputIsServedOnlyIntactAndOnlyToAClientThatMaySubmit`.

## What it costs

A repeat downloads the whole dataset, as it does while the output exists, unless `--through` has kept it. `DownloadRequest` has a new source.
