# TIMESTAMPTZ read a day as a year

## How it showed

`31/01/27 09:30` was certified as a time in the year 31.

A model that tested SQL from outside found it.

## The cause

This type had no strict form, so DuckDB's cast decided. Nor had `DOUBLE`, `FLOAT`, `BOOLEAN`, `UUID` and `BLOB`: `1_000`, `1e+400`, `1e-400` and a UUID with dashes anywhere were all accepted.

## The fix

Every type now has a list of spellings in `TextTypes.exactForm`, and a type without one is refused. A number that would become zero or infinity is refused too.

## The test

`DeclaredTypesTest`.

## What it costs

A column in another spelling must be declared as `VARCHAR`, and converted in the query.
