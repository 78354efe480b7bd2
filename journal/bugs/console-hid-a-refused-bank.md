# One bank's bad files hid another's

## How it showed

`prepare` counted 25 files that would stop the night, 24 of them one bank's. The console showed the second bank as `in`.
A model that tested the night from outside found it.

## The cause

The sites passed on the 20 paths that a `RejectReport` names, and the console took all others for sound.

## The fix

They pass on eight bytes of a hash for every such file (`PathMarks`). The paths themselves would not do, since a request has at most 5,000 fields.
Beyond 120,000 files, the console says that it cannot judge the deliveries, and calls none `in`.

## The tests

`WatchedNightIT.oneBanksManyBadFilesDoNotHideAnothers`, `PreparedVerdictsTest` and `DeliveriesTest.nothingIsInIfNotAllRefusalsAreKnown`.
They replace a test that asked `RejectReport` for every path. Tasks hand that report on, so it must stay small.

## What it costs

Up to 1 MB for each of eight roots, in a coordinator's heap and state folder.
