# After `prune`, the repeat of a query was refused

## How it showed

Once `prune` had removed a query's table, the same command exited 2, where any other job's repeat returns its outcome.

A model that checked a record of clients' requests against the promises found it.

## The cause

A repeat is planned again, to compare it with the bound job. That takes the table's columns, which are the output of a schema job, and `prune` removed that too.

## The fix

`prune` keeps the outputs of schema jobs. Comparing only the query's text would need no columns, but would accept another client's job with that text and another plan.

## The test

`ExpiredTest.theColumnsOfATableOutlastItsRowsSoThatAQueryCanBeRepeated`.

## What it costs

One small file stays for each table, with its columns' names. If an earlier release or `output rm` has removed it and the table is gone, the repeat is still refused, and `status` shows the outcome.
