# A `hadoop` command that was refused had bound its input

## How it showed

`hadoop --prefer a,z` exited with 2, and left the dataset `ID.input`. The corrected command then failed if a file had arrived meanwhile. A tester found it, on running processes.

## The cause

The options that choose sites were checked with the job, which is after its input is uploaded.

## The fix

They are checked before the driver starts.

## The test

`ApacheHadoopIT.aDriverWhoseSitesCannotBeChosenBindsNothing`.

## What it costs

Nothing.
