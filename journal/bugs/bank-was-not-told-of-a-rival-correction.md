# A bank was not told of a rival correction

## How it showed

A model that followed up suspected wrong answers committed two corrections of one night's statements. A whole `get` of one named the other. `get --only` did not, so a bank took either for the current one.

## The cause

A site told a client that wants one folder only what had superseded the job, and `get --only` had a warning of its own for that.

## The fix

A site also names the current results. The client believes each that f+1 sites name, and warns that it is in doubt if fewer do. Both kinds of `get` now share one warning, and `--json` has `current`.

## The test

`GetOnlyTest.aRivalIsNamedThoughALiarHidesIt`, and `StatementsIT` on real processes.

## What it costs

`FolderView` has a new field. A bank learns the IDs of rival jobs.
