# A repeated job lost its correction

## How it showed

A model that tested [the fix for returning sites](returning-site-removed-a-new-dataset.md) found it on real sites. That fix caused it.
A rebuild gave up the only site that knew `settle` and its correction. The operator repeated the very same `submit settle`. The site returned and set the correction aside, so the uncorrected result was current.
Its log said nothing of it.

## The cause

`FormerDecisions` compared the bytes of the two bindings. Those hold the time of submission and the sites' order, so every repeat counted as another job.

## The fix

For a job that supersedes another, the two bindings are compared in what a repeated `submit` must always match: input, jar, class, parameters and shipped files (`Premises.identityOf`).
The whole specification would be too strict, since a repeat may leave the layout open and is then planned afresh. The client's own comparison could not be called: it needs the command's options, which no site sees.

An outcome or a removal of output still needs the very binding. The repeat was acknowledged later, and a former `output rm` or `cancel` would destroy it.

The site now logs each decision that it sets aside, with the path of its content.

## The tests

In `RebuildScenarioTest`, `aCorrectionComesBackIfItsJobWasRepeatedInWhateverLayout` fails without the fix. `itSupersedesNoJobOnOtherInputOrWithOtherCode` and `theOutputOfARepeatOutlivesARemovalFromBeforeIt` hold the other side.
`DecisionFilesTest.whatIsSetAsideIsReportedOnceWithItsPath` covers what the log is told.

## What stays open

A client also takes for a repeat a job that differs in an incidental parameter, or a built-in job from another build. A site [now does too](../wrong-results-that-stay.md#the-nine-that-could-be-mended), unless a client of the former release has left the incidental parameters unnamed.
