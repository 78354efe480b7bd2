# A pledge told a liar which of its guesses was right

## How it showed

A tester found it in the simulation, before it was released. Beside a task that had long been stuck, a liar voted for one guess after another. The 51st was a correct site's error, and drew a pledge.
The liar seconded that, and the error was agreed.

## The cause

Two fixes met. To end a stalled job's traffic, a site holds back a new result unless a peer is known to have it. That check counted any vote, where [a liar's guesses](a-machines-next-error.md) are limited to four.

## The fix

The check counts only a peer's first four votes too.

## The test

`ProbeOracleScenarioTest`. `NoOracleScenarioTest` runs each history twice, with a liar's late guesses right and wrong, and demands that the correct sites send the same.

## What it costs

After a long stall, a mended site may have to compute its result twice before it pledges it.
