# A remainder beside two spellings of a cast is refused

## How it showed

It was found by a model that tried to break the fixes of SQL.
`SELECT CAST(id AS DOUBLE), sum(units) % lot FROM t GROUP BY id::DOUBLE, lot`, with a decimal `lot`, exits 2: `column "id" must appear in the GROUP BY clause`. DuckDB runs it, and so did Quorate before the fix of remainders.

## The cause

`DecimalRemainders.withVisibleCasts` turns one spelling into `TRY_CAST` and the other into a cast of a text. The binder no longer takes them for one expression.

## The fix

Both become a cast of a text. DuckDB's parser says which `AS` ends the operand.

## The test

`QueryFormsTest.aGroupsCastMayBeSpeltInTwoWaysBesideARemainder` and `aCastBesideARemainderMayHoldAnything`.
