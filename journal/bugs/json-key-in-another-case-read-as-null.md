# A JSON key in another case was read as NULL

## How it showed

With `--columns` naming `ΠΟΣΟΣ` or `İL`, the keys `ποσος` and `il` gave NULL, where an ASCII key in another case is refused. A model that tested SQL from outside suspected it, and a unit test showed it.

## The cause

Java lowered the declared names and DuckDB the keys. They differ on a final sigma and on the dotted I.

## The fix

DuckDB folds both, by way of the upper case.

## The test

`UnusualTablesTest.aKeyThatIsDeclaredInAnotherCaseIsNotReadAsNull`.
