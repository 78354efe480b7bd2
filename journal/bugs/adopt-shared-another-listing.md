# `adopt` shared a survey that had listed other files

## How it showed

With no fault at all, a `dataset hash` that had waited for a core listed the folder while one bank's files were moved aside. The `adopt` that followed bound 6 of 7 files.

The review of commit 4742309 reported it.

## The cause

The coordinator shared a running survey if its own two listings were equal, though the engine lists the folder later, and reads it later still.

## The fix

- The coordinator shares only a survey that it has not yet sent to the engine.
- The engine's answer carries the digest of its listing. For `adopt`, the site refuses unless that is the listing made when the call arrived.

## The test

In `SiteFilesTest`, `aSurveyThatHasBegunAnswersNoLaterCallThoughTheFolderListsAsBefore` and `aSiteSignsForAnAdoptionOnlyWhatTheFolderHadWhenTheCallArrived`.

## What it costs

A call that meets a running survey waits for it, and then lists the folder again. It reads again whatever is not remembered.
If the folder changes at more than f sites between the call and the engine's listing, `adopt` exits 2 and must be repeated.
