# Sound numbers in Parquet and JSON were refused

## How it showed

Parquet files with `DECIMAL(12,2)` and `DECIMAL(18,2)`, or with two unsigned types, could not be one table, though the guide allows wider numbers. JSON's `1e+21` made a column unclear.

A model that tested SQL from outside found it.

## The cause

Only signed integers and floats were widened. DuckDB spells that number `1e21`, which in CSV could be a code.

## The fix

Decimals and unsigned integers widen to a type that holds both. A number of JSON gets its exponent's sign back.

## The test

`ParquetFilesTest.filesMayHaveWiderDecimalsAndUnsignedIntegers` and `TableFilesTest.aNumberInJsonIsNoCodeWhateverItsExponent`.

## What it costs

Nothing.
