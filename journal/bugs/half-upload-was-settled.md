# Half an upload was settled

## How it showed

A bank's upload broke off at every site, and stayed as `night.csv._COPYING_` or `night.csv.filepart`. It satisfied `--expect 'BK01DEFF/*'`, and settlement committed 2,611 of 4,000 payments.
A model that tested other testers' leads from outside found it.

## The cause

Temporary names were known only to excuse hidden files. Under a name that was not hidden, the half was data.

## The fix

`adopt` refuses a folder with a temporary name in it, such a file matches nothing in `--expect` or the console, and `put`, `derive` and `submit` have checks of their own.
[The decision](../temporary-names.md) has the options that lost.

## The test

`TemporaryFilesTest` and `FileNamesTest`.

## What it costs

`adopt` fetches the manifest even without `--expect`. A whole file under such a name must be renamed. An upload under its final name is still caught only by a checksum.
