# A column was dropped for the case of its name

## How it showed

Of the columns `Δ` and `δ`, `SELECT *` gave only the first.

A model that tried earlier testers' suspicions on a lab found it.

## The cause

Quorate folded the case of all letters, and DuckDB folds only those of ASCII.

## The fix

`TableColumn.fold` does as DuckDB does.

## The test

`ParquetFilesTest.namesThatDuckDbTellsApartStayTwoColumns`.

## What it costs

`--columns` and all of a table's headers must agree in the case of letters outside ASCII.
