# Nine correlated subqueries were refused

## How it showed

A `SELECT` with nine correlated subqueries, on two rows, was refused: "the query needs 9 rounds".

A model that tested SQL from outside found it.

## The cause

Rows that have several readers end a fragment, even if one task has them all. So giving more to single tasks saved no round.

## The fix

As its last resort, the planner gives all fragments after the scans to one task, as common tables.

## The test

`QueryFormsTest.aQueryMayHaveMoreCorrelatedSubqueriesThanAJobHasRounds`.

## What it costs

One task does all of such a query but its scans, however large the tables are.
