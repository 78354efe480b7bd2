# A renamed temporary file stalled the night

## How it showed

`adopt` bound `.late.csv.part`, whose upload then ended with a rename. All four sites said that they needed input, the statements stalled, and `derive` said to refill the base, though no job reads that file.
A model that tested other testers' leads from outside found it.

## The cause

Sites compared every file of the manifest with their stores, and counted a missing hidden one as lost input.

## The fix

`adopt` refuses while an upload is under way. For datasets that have hidden files all the same, `NeededFiles` leaves the delivered ones out of a site's checks of its input and of a correction's base.
Leaving them out of the manifest was rejected, since a repeated `adopt` of an earlier dataset would then find another digest.

## The test

`InputCustodyTest.aDeliveredFileThatNoJobReadsMayBeRenamed` and `CorrectionsIT.aBaseCanBeCorrectedThoughAnUploadThatWasBoundWithItHasEnded`.

## What it costs

A site that is named as a holder may lack a delivered hidden file which `dataset files` lists.
