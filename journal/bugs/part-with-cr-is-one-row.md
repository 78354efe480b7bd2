# A part whose lines end in CR is read as one row

## How it showed

It was found by a model that tried to break the fixes of SQL.
A file `part-00000` holds `1,a`, `2,b` and `3,c`, each ended by a CR. `count(*)` is certified as 1, with no warning. Before the new CSV parser it was 3.

## The cause

`Origin.csvLayout` gives a job's part the layout `LF`, so the whole file is one row, which also sets the table's width.

## The fix

A job ends every line with a LF. So a part whose last row has a CR and no LF is refused, with the way to have it read as an export.

## The test

`UnusualTablesTest.aPartWhoseLinesEndInCrIsNotTakenForOneRow`.
