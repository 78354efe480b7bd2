# Forms of SQL that the guide lists were refused

## How it showed

`LIMIT ALL OFFSET n`, `last_value` over the default frame, and `extract(millennium ...)` exited 2. A model that tested SQL from outside found them.

## The cause

DuckDB's plan gives the largest long for `ALL`, and adding the offset overflowed. A frame of peers needs its ties, while the choice within it must have none. Four parts of a date were not on the list of functions.

## The fix

An endless limit counts as none. Over a frame of `RANGE` or `GROUPS`, the frame gives a row's number, and a second window gives that row's value. The parts are listed.

`avg` of a date, and `nth_value` with `IGNORE NULLS` over such a frame, are still refused by name, and the guide now says so.

## The test

In `QueryFormsTest`: `aLimitMayBeEndless`, `aValueMayBeChosenFromAFrameOfPeers` and `aRarePartOfADateIsExtracted`.
