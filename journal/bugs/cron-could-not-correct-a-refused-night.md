# The nightly script could not correct a refused night

## How it showed

`settle-night settle` bound a dataset with `_rest.csv`, and its submit was refused. `settle-night correct` then exited 2 with "there is no job".
A model that tested the night from outside found it.

## The cause

The script always superseded the job before, though a refused submit binds none.

## The fix

A correction supersedes the latest job of the night that exists. If the first job does not, the script submits it, and goes on without it only if that is refused.
Merely asking for its status was not enough: cron could have submitted it later, and the night would have had two current results.

## The test

`ConsoleIT.theCronExampleMayRunAgainAndAgain`.

## What it costs

One `status` for each correction.
