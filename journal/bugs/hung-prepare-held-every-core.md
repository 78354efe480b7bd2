# A hung `prepare` held every core

## How it showed

The mapper of a `prepare` never returned, or reported progress for ever. Its maps kept all cores after the command had timed out. No job ran, a `put` of six bytes hung, and the sites said `ready`.

The review of commit 4742309 reported it.

## The cause

Nothing could end a preparation: the coordinator did not tell the engine that the caller had gone, and `cancel` cannot name one. Spark shares cores fairly only as tasks end.

## The fix

- The coordinator stops the command when its call ends, and the engine stops all of them when a coordinator connects anew.
- While its caller waits, a preparation ends once a map has held its core for 30 s during which a job or a hashing needed cores.
- Either way the running maps are given up, and the finished files are kept. If Spark has not ended the stage 30 s later, it is cancelled and nothing is kept.
- Surveys no longer share one first-in, first-out pool, so a small folder does not wait behind a large one.

## The test

`PreparationTest`, the two tests of a hung preparation in `SurveysEngineTest`, and `SiteFilesTest.aClientCannotQueueMalformedOrEndlessPreparations`.

## What it costs

An interrupted `prepare` no longer finishes in the background, nor does one at a site so slow that the client has stopped waiting for it. The next call goes on from the last whole file.
Maps that rightly take over 30 s, such as those of large compressed files, are not prepared beside a running job. A job or a hashing can still wait 30 s for its first core.
