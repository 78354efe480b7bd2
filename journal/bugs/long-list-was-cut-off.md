# A long list was cut off

## How it showed

With healthy sites whose lists took longer than the client's patience, `dataset list` exited 4 and said that no site answers. So would `jobs`, which reads every outcome there has been.

The developers found it while they checked earlier fixes.

## The cause

A listing had 15 s in all, and it grows every night.

## The fix

The client waits for as long as n-f sites have finished, or have got further than before within 15 s. A site that begins again does not get further, so a liar cannot keep the client waiting.

## The test

`SilenceTest.aLongListIsReadForAsLongAsItComes` and `aListThatBeginsAgainAndAgainIsNotWaitedFor`.

## What it costs

If sites stop in the middle of their lists, the client gives up after 30 s instead of 15.
