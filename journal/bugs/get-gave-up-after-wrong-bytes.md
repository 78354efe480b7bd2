# `get` gave up beside a ready holder

## How it showed

One holder was down when a long download began, and came back. The other then served wrong bytes, and `get` exited with 4. A tester found it, on running processes.

## The cause

Sites that had failed were asked again only after a transfer broke off or fell silent, not after one that ended with the wrong digest.

## The fix

That starts the second tries again too. It is bounded, since such a site is never asked again.

## The test

`SlowLinkTest.aHolderThatHasRestartedIsAskedAgainWhenTheOtherGoesDown`, with wrong bytes.

## What it costs

A `get` that fails can take 15 s longer for each site that lied.
