# Input that was away for seconds stayed lost for an hour

## How it showed

A site's input could not be read for 9 s. Long after that had ended, another holder was killed, and a job stalled although only one site was faulty.
A tester found it, on running processes.

## The cause

A check that found a loss counted as a check that had worked, so the next came with the hourly scrub. The outside check scrubs every 30 s, and could not see that.

## The fix

A site that lacks any input looks again after a second, and then after twice as long each time, up to the scrub's interval. While a job on the dataset is open it waits 32 s at most.

## The test

`InputCustodyTest.aSiteSoonHoldsAgainWhatWasOnlyAwayForAWhile`.

## What it costs

About twelve more listings of the dataset after a real loss, and one every 32 s while a job is open on it. Each also reads the damaged chunks again. Nothing more crosses sites.
