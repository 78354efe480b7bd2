# A compressed part loses rows between quotes

## How it showed

It was found by a model that tried to break the fixes of SQL.
A part of word counts has the keys `"a`, `b` and `c"`, with 1, 2 and 3. As `part-r-00000` it has three rows that sum to 6. After `gzip`, as `part-r-00000.gz`, one row and a sum of 3 are certified. The name `words-r-00000` has the same effect. Quorate writes neither name, but a Hadoop cluster writes both.

## The cause

`Origin.PART` matches neither name, so the file is read as an export, in which quotes enclose lines.

## The fix

Both names now count as parts.

## The test

`UnusualTablesTest.aCompressedPartHasTheRowsOfThePlainOne`.
