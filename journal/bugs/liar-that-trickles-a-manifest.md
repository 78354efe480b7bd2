# A liar stopped every submit by trickling a manifest

## How it showed

With a dataset of 4,000 files, site a sent garbage at 288 KiB/s in place of the manifest. `submit` used up its time, exited 4 and blamed the correct sites. So did every repeat.

The review of commit 4742309 reported it.

## The cause

A large manifest was asked of one site at a time, in order of name. That rate counts as brisk, and a manifest's length is known only within a wide bound.

## The fix

f+1 sites are asked at once, and one that fails or stalls is replaced while the others go on. So a correct site is always among them.

The download also ends at the command's timeout. Before, a liar could keep it going long after that, if no correct site had the manifest any more.

## The test

`LiarsCostTest.garbageThatComesSteadilyDoesNotHoldUpALargeManifest`.
`garbageInPlaceOfAManifestThatNobodyHasEndsWithTheTimeout`. `aHolderThatSendsSlowlyDoesNotHoldUpGet` is expected to fail.

## What it costs

The client downloads a large manifest up to f+1 times. Parts still come from one site at a time, so a liar can slow each of the eight downloads of a `get` to 256 KiB/s:
once if it sends garbage, and for every part that it is asked for first if it sends the right bytes.
