# A refused `output rm` had removed some outputs

## How it showed

A tester found it on running processes. `quorate output rm GOOD TYPO` exited 2, which says that nothing was changed, and had deleted the first job's output.

## The cause

The IDs were checked and removed one at a time.

## The fix

All are checked before any is removed. A failure after the first removal exits 4, and says how far it got.

## The test

`DestructiveRequestTest.noOutputIsRemovedIfOneOfSeveralIdsIsRefused`.

## What it costs

Nothing.
