# The client's clock entered a query as a constant

## How it showed

`LIMIT day(current_date)` was certified with 9 rows on the 9th. With `localtimestamp` as the separator of `string_agg`, the rows held the client's time, and the same command then exited 3.

A model that followed up suspected faults found it.

## The cause

These keywords are columns in the syntax tree, and DuckDB's binder had made them constants before any plan could be checked.

## The fix

The planner hides each of the five functions behind the keywords with a macro that cannot be called so, and refuses the query if it then no longer binds.
Refusing the words themselves would also have refused a column that is named `localtime`.

## The test

`QueryFormsTest.theClockIsRefusedWhereItWouldBecomeAConstant`.

## What it costs

The client binds each query five more times.
