# One row's zone shifted the next

## How it showed

After a value that ended in `America/New_York`, a value without a zone was read five hours late.

A model that tested SQL from outside found it.

## The cause

DuckDB's cast keeps a named zone for the values that follow.

## The fix

A table's `TIMESTAMPTZ` may end in an offset, `Z` or `UTC`, and in no other name.

## The test

`DeclaredTypesTest`.

## What it costs

A file in which every value names its zone was read rightly, and is now refused. Declare the column as `VARCHAR`, and use `strptime` with `%Z`.
