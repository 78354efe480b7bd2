# A part's first row was taken for a header

## How it showed

A query wrote `credit,debit` and `fee,none`. Declared as `debit, credit`, the first row was gone and the second was swapped.

A model that tried earlier testers' suspicions on a lab found it.

## The cause

Any first row with the declared names counted as a header.

## The fix

A query's result never has a header. In another part, such a row is a header only if it cannot be data of the declared types. If it can be both, the table is refused.

## The test

`JobPartsTest.aFirstRowThatCouldBeDataIsNeverDropped`, `norIsOneThatHasTheNamesOfUnnamedColumns` and `aQuerysResultNeedsNoGuess`.

## What it costs

A file of only text that has a header and is named as a part must be renamed.
