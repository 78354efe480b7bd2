# A comparison of intervals was refused

## How it showed

`settled - booked > INTERVAL 1 DAY` was refused for the function `normalized_interval`, which the query did not name.

A model that tested SQL from outside found it.

## The cause

DuckDB wraps both sides in that function, and the allow-list lacked it. In a join, each side also had to be a column, which an interval cannot be.

## The fix

The function is allowed, and a join compares the sort keys of the normalised intervals.

## The test

`QueryFormsTest.intervalsAreCompared`.

## What it costs

Nothing.
