# `get` gave up beside a ready holder

## How it showed

A tester found it on running processes. The two holders of a large part restarted in turn, the second after the first was ready again, and `get` exited 4.

## The cause

Sites were asked a second time only in a download's first 15 s.

## The fix

That time begins again when a site breaks off or falls silent in the middle of a file, up to three times for each site. Each try dials at once, however long the site was down.
A second tester found that the first fix missed silence and long outages.

## The test

`SlowLinkTest.aHolderThatHasRestartedIsAskedAgainWhenTheOtherGoesDown`.

## What it costs

If no correct holder is up, a liar can send most of a file three more times before `get` exits 4.
