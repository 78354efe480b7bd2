# A bank's file with a hidden name was left out

## How it showed

A night with a file named `_late.csv` was settled without it. The first `submit` warned, but exited 0, and the receipt was valid.

The review of commit 4742309 found it admitted in the documents.

## The cause

Every job follows Hadoop's rule that a name which starts with `_` or `.` is not input. Settlement has to net every file that the banks deliver.

## The fix

`submit` refuses a settlement, before its ID is bound, if it would pass over a file that is neither empty, nor a known marker, nor a delivery's temporary file. The dataset itself
is not refused, because for other jobs such a name is the usual way to keep a file beside the input.

## The test

`UnreadFilesTest`, and `JobsIT.inputThatAJobCannotReadIsRefusedByName`.

## What it costs

A night with a note such as `_README` needs `dataset derive --without` before it is settled. A file in a folder that starts with `.`, or with a name like a temporary file's, still only gets the warning.
