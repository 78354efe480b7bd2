# Two stars in a table's path left files out

## How it showed

`ledger/**/*.csv` selected only the files one folder down. Their sum was certified as 1, where DuckDB gives 321.

A model that tried earlier testers' suspicions on a lab found it.

## The cause

Any run of stars counted as one.

## The fix

`**` in place of a name stands for any number of folders, or none. As a part of a name it is refused, since tools disagree on whether it crosses folders there.

## The test

`TablePathsTest`.

## What it costs

`**.csv` must be written `*.csv` or `**/*.csv`.
