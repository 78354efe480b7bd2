# Windows and choices over wide rows ran out of memory

## How it showed

With 150 MiB, `lag` over one large partition and a grouped `arg_max` failed on 130,000 rows of 1,280 bytes. Models that tested SQL and the engine from outside suspected it.

## The cause

DuckDB's sort merges 122,880 rows at a time, whatever their width. An aggregate with an `ORDER BY` holds the rows of all groups, and only `first` and `last` are rewritten to hold one.

## The fix

After a lack of memory the fragment runs under `PRAGMA verify_parallelism`, which makes the sort merge in small steps. `arg_max` and its kin are planned as `first` in the order of their weight.

`debug_force_external` and `preserve_insertion_order = false` were tried, and changed nothing.

## The test

`TaskResourcesTest.soDoWindowsAndChoicesOverThem`, and `QueryFormsTest.aChoiceByWeightTreatsNullsAndTiesAsDuckDbDoes`.

## What it costs

`string_agg` and `stddev` still hold all groups' rows, as `andAnAggregateThatSortsThemInEachGroup` shows for the first, which is expected to fail.
In plain DuckDB, a window without `PARTITION BY` over 600,000 such rows, five times the memory, failed even so; with a `PARTITION BY` it passed.
