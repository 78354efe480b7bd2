# A slow outcome was taken for a running job

## How it showed

Found after the fix for [slow answers](slow-answer-taken-for-no.md), and shown in a test: `status` called an ended job running if its outcome took over 4 s to arrive.

The developers found it while they checked earlier fixes.

## The cause

An outcome may be far larger than a site's view of the job. The client gave both the same time, and took a missing outcome for none.

## The fix

`status` waits 15 s more for sites that are up, and then warns that it does not know.

## The test

`SilenceTest.anOutcomeThatComesSlowlyIsNotTakenForARunningJob` and `aStatusSaysSoIfTheOutcomeNeverComes`.

## What it costs

`status` can take up to 15 s longer.
