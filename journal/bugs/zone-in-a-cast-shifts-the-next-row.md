# In a query's cast, one row's zone shifted the next

## How it showed

`CAST(text AS TIMESTAMPTZ)` read a text without a zone five hours late if the row before it named `America/New_York`.

The model that mended the same fault in the reading of tables found it.

## The cause

DuckDB's cast keeps a named zone for the rest of a batch of rows.

## The fix

Each text is cast as the second of a list whose first names UTC. A cast of text to a whole list of such values is refused.

## The test

`QueryFormsTest.theZoneOfOneTextDoesNotShiftTheNext`.

## What it costs

The cast parses two texts for each row. On such rows the result differs from plain DuckDB's.
