# The console showed a bank as in that the newest correction lacked

## How it showed

One correction added a late bank. A second was derived from the base, and settled. The console named the second, and showed the bank as `in`.
A model that tested the night from outside found it.

## The cause

A file counted if any dataset of the root had it.

## The fix

Only the newest dataset counts, with those that it was derived from (`WatchedNight`). Three more cases of the kind were found by reading:

- A file that `derive --without` had dropped still made its bank `in`. It no longer counts.
- A dataset names 16 ancestors, so the seventeenth correction was not seen. The roots of its files now count too.
- A site that catches up may learn of a base after its correction. No base is now taken for the newest.

## The tests

`DeliveriesTest.aLateFileThatTheNewestCorrectionLacksIsNotIn`, and the two after it. The seventeenth correction has none.

## What it costs

A bank whose only file was dropped on purpose is `late` until the root is forgotten.
