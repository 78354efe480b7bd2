# A remainder by a decimal zero was NaN

## How it showed

`HAVING sum(units) % lot > 0` kept a group whose `lot` was 0. DuckDB gives NULL there, and NaN is above every number.

A model that tested SQL from outside found it.

## The cause

If no decimal holds both operands, DuckDB computes in `DOUBLE` but keeps the NULL for zero. Written out again, that call binds as the remainder of doubles.

## The fix

`DecimalRemainders` finds those calls, and their divisor goes through `nullif`.

The plan is the same if the user wrote the casts, and then NaN is right. Telling them apart by a cast's place in the text failed, since an alias moves that place.
So the planner binds a copy of the query in which the user's casts are spelt otherwise, and compares the two.

## The test

`QueryFormsTest.aRemainderByZeroIsNullForDecimalsAndNanForDoubles`.

## What it costs

One or two more bindings at the client. If the copy should not bind alike, the query is refused.
