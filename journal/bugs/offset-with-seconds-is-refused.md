# An offset with seconds fails a query

## How it showed

It was found by a model that tried to break the fixes of SQL.
`1971-01-04 10:00:00-00:44:30`, a time in Monrovia, does not fit a column that is declared as `TIMESTAMPTZ`. It used to be read rightly.

## The cause

`TextTypes.OFFSET`, which now guards declared columns too, has only hours and minutes.

## The fix

An offset may have seconds.

## The test

`UnusualTablesTest.anOffsetMayHaveSeconds`.
