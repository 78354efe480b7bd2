# Half a file was settled once its marker was left out

## How it showed

A broken transfer left half of `day.csv` beside `day.csv.aria2`. `adopt` named only the marker. After `derive --without` it, as advised, 2,910 of 4,000 payments were settled. A model that tested the fixes to input from outside found it.

## The cause

Each name was judged alone, though a marker speaks of the file beside it.

## The fix

`FileNames.markedUnfinishedBy` selects the marked files. Refusals name them, and they count neither for `--expect` nor as delivered in the console. `derive` refuses to drop a marker while it keeps the marked file of the base.

## The test

`TemporaryFilesTest.theFileBesideAMarkerIsHalfAnUploadToo`.

## What it costs

A whole file beside a stale marker that nobody can remove must be put again. A dataset that was derived without the marker before this fix is not noticed.
