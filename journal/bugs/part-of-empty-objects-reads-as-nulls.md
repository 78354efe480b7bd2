# A part of empty objects was read as NULLs

## How it showed

A query wrote the text `{}` three times. The next query read three NULLs.

A model that tried earlier testers' suspicions on a lab found it.

## The cause

A file that starts with `{}` was taken for JSON lines.

## The fix

A query's result is CSV or Parquet, never JSON. In another part, the first thing after the empty objects decides, and a part with nothing else is refused.

## The test

`JobPartsTest.emptyObjectsAreJsonOnlyBesideOtherObjects` and `aQuerysResultNeedsNoGuess`. `SqlIT.aQuerysResultIsKnownAsOneEvenAfterItsDatasetIsRemoved` shows that the client finds out who wrote a dataset.

## What it costs

Each table takes one more lookup in the register, and two if it comes from a job.
