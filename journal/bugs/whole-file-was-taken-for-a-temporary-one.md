# A whole file was taken for a temporary one

## How it showed

A file of 1,000 reports lay at `BK01DEFF/.resent/late.csv` or `BK01DEFF/.late.270105`. Settlement warned, and committed without it.
A model that tested other testers' leads from outside found it. [An earlier entry](bank-file-with-a-hidden-name.md) had admitted it.

## The cause

`UnreadFiles` excused every folder with a dot, and every hidden name that looked like a marker's or a temporary file's.

## The fix

A name alone excuses nothing. A hidden file passes if it is too short for a payment, if it has exactly the length of Hadoop's checksums of the file beside it, or if it is the
`_RECEIPT` beside a download's first part and `_SUCCESS`. Judging by content was rejected: a client may not read delivered files, and a job that read hidden files could stall when they go.

## The test

`UnreadFilesTest.noNameExcusesAFileThatHasRoomForAPayment`.

## What it costs

A `.DS_Store`, or a `_SUCCESS` of 32 bytes or more, now needs `derive --without` before a settlement. Payments that are disguised as one of the two excused files would still be left out, with a warning.
