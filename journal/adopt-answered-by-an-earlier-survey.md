# `adopt` was answered by an earlier survey

## How it showed

Coordinators restarted during a long `dataset hash`, a last file came, and `adopt` bound 20 of 21 files. With no fault at all, a
`dataset hash` that had waited for a core listed the folder while one bank's files were moved aside, and the `adopt` that followed bound 6 of 7.

## The cause

A call could be answered by a survey that had begun before it. The engine, which outlives its coordinator, merged equal requests. The
coordinator shared a running survey if its own two listings were equal, though the engine lists the folder later, and reads it later still.

## The fix

- Surveys are numbered, from a random start, and the engine answers each from a listing of its own.
- The coordinator shares only a survey that it has not yet sent to the engine.
- The engine's answer carries the digest of its listing. For `adopt`, the site refuses unless that is the listing made when the call arrived.

## The test

`SurveysEngineTest.aSurveyOfAnEarlierCoordinatorAnswersNoLaterOne`, and in `SiteFilesTest`, `aSurveyThatHasBegunAnswersNoLaterCallThoughTheFolderListsAsBefore`
and `aSiteSignsForAnAdoptionOnlyWhatTheFolderHadWhenTheCallArrived`.

## What it costs

A call that meets a running survey waits for it, and then lists the folder again. It reads again whatever is not remembered. After a coordinator's restart two surveys
may read the same files. If the folder changes at more than f sites between the call and the engine's listing, `adopt` exits 2 and must be repeated.
