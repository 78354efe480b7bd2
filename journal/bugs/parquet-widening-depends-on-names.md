# Whether Parquet's integers are widened depends on the files' names

## How it showed

It was found by a model that tried to break the fixes of SQL.
Three files hold a column as `UTINYINT`, `TINYINT` and `BIGINT`. The table is refused if their names sort in that order, and read if the widest comes first.

## The cause

`SchemaMerger` widens in pairs, and no chain of `PARQUET_WIDENINGS` has a signed and an unsigned type of one width.

## The fix

`ParquetWidening` chooses the narrowest type that holds all the files' types. Integers also widen to decimals, so `UBIGINT` beside a signed type is `DECIMAL(20,0)`.

## The test

`UnusualTablesTest.parquetIntegersAreWidenedInAnyOrderOfFiles` and `theWiderTypeIsTheSameInEveryOrder`.
