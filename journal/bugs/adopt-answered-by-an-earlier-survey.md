# `adopt` was answered by an earlier survey

## How it showed

Coordinators restarted during a long `dataset hash`, a last file came, and `adopt` bound 20 of 21 files.

The review of commit 4742309 reported it.

## The cause

The engine outlives its coordinator, and merged equal requests. So a call could be answered by a survey that had begun before it.

## The fix

Surveys are numbered, from a random start, and the engine answers each from a listing of its own.

## The test

`SurveysEngineTest.aSurveyOfAnEarlierCoordinatorAnswersNoLaterOne`.

## What it costs

After a coordinator's restart two surveys may read the same files.
