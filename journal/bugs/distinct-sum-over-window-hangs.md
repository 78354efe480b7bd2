# A distinct sum of doubles over a window never ended

## How it showed

`sum(DISTINCT price) OVER ()` on 50,000 rows was still running after 150 s.

A model that tested SQL from outside found it.

## The cause

The planner orders a sum of doubles, so that sites round alike. With both an order and `DISTINCT`, DuckDB's time grows faster than the square of the rows.

## The fix

A row number marks one row of each value, and the ordered sum takes only those.

## The test

`QueryFormsTest.aWindowNeverAsksDuckDbForDistinctAndOrderedValuesAtOnce`.

## What it costs

One more sort of the partition.
