# A padded dash was a decimal zero

## How it showed

In a `DECIMAL` column, a dash with a space after it was certified as 0.00.

A model that tested SQL from outside found it.

## The cause

The form of a decimal asked for no digit, and DuckDB casts a sign and a space to 0.

## The fix

The form asks for a digit. A decimal without a fraction also refuses `12.000` now, as the integers did.

## The test

`DeclaredTypesTest.anotherSpellingIsRefused`.

## What it costs

Nothing.
