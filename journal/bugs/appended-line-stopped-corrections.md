# An appended line stopped every correction

## How it showed

It was found by a model that tested the clients from outside. One bank appended a line after `adopt`. `derive` then said to refill the base, and `refill` called the base intact.

## The cause

A derived dataset's survey compared whole files, while jobs and `refill` go by the bound bytes.

## The fix

The site reads the bound bytes of a delivered file that has grown. If a delivered file is missing or changed, the advice now says to deliver it again, which is all that is left once the base is removed.

## The test

`SiteFilesTest.aCorrectionIsSignedForOnceTheBoundBytesOfItsBaseAreRead` and `aNewCorrectionReadsNoUnchangedFileOfItsBaseAndRefusesAChangedOne`.
