# A long condition crashed the client

## How it showed

A `WHERE` with 150 alternatives, or a sum of 400 terms, ended the client with a stack trace and exit 70.

A model that tested SQL from outside found it.

## The cause

Gson reads at most 255 levels, and DuckDB's plan has two for each term.

## The fix

The planner reads any depth, on a thread with a large stack, and writes a chain of `AND` or `OR` flat. It refuses an `OR` of more than 2,000 terms, and DuckDB refuses what nests too deep for it.

## The test

`QueryFormsTest.longExpressionsRun` and `expressionsBeyondTheLimitsAreRefused`.

## What it costs

Each call gets a cast in a fragment, so calls nest only half as deep as in plain DuckDB.
DuckDB's own time to plan an `OR` grows with the square of its terms: 1 s for 250 and 19 s for 1,000, on a busy machine.
