# A stale half upload unsettled payments

## How it showed

A bank aborted an upload with wrong amounts, which stayed as `night.csv._COPYING_`, and delivered the right file. Every checksum of `--expect` held, and settlement read both: 3,410 of 4,000 payments settled.
A model that tested other testers' leads from outside found it.

## The cause

That of [the half upload](half-upload-was-settled.md). No list could catch it, since `--expect` says nothing of the files that it does not name.

## The fix

The check of temporary names looks at every file, whatever is expected. Refusing all files that a list does not name was rejected: lists are documented as the least that a night must have.

## The test

`TemporaryFilesTest.adoptLeavesTheNameFreeUntilAnUploadHasEnded`.

## What it costs

The night waits until the leftover is removed, or is left out with `adopt --with-temporary-files` and `derive --without`.
