# A short hidden file no longer stopped a settlement

## How it showed

A `_late.csv` of under 32 bytes, whose upload may just have begun, passed with a warning. A model that tested the fixes to input found it by reading.

## The cause

[An earlier fix](whole-file-was-taken-for-a-temporary-one.md) excused every file that was too short for a payment, and the files in two tests were enlarged to suit it.

## The fix

A short file that is not empty passes only under a name that a76fefc3 excused too. Both tests have their small files again.

## The test

`UnreadFilesTest.aSettlementThatWouldPassOverABanksFileIsRefused`, and the dataset `half-seen` in `JobsIT`.

## What it costs

A short marker of the user's own, such as a `_done` with a date in it, needs `derive --without`. A file of under 32 bytes in a folder with a leading dot still passes with a warning.
