# A site called itself ready because time had passed

## How it showed

A wiped site said that it was ready while a part had one copy or none: when the part was lost, after three hours without progress, and after two
minutes without a peer's answer. An operator takes that as leave to take down the next site.

## The cause

Each wait had a time limit, so that no liar could keep a site unready. The limit was then taken for an answer.

## The fix

Lost output and a restoration without progress keep the site *restoring*. Neither lasts while at most f sites are faulty.

Unheard peers are counted instead of timed. A site goes by the receipt for f of them at most, and for f-1 if it has lost data itself. The copy of
a peer that has long been silent is not counted at all, so the others restore it, and one dark site keeps nobody waiting.

One case stays open. A wiped site is ready without its input, which only a client can send again. To wait for that would keep the site unready until
someone repairs it by hand.

## The test

`ReadinessScenarioTest`, which also has the open case as an expected failure, and two tests in `OutputCustodyTest`.

## What it costs

After more than f faults, sites stay *restoring* until `quorate output rm` gives the lost output up. They vote, compute and answer meanwhile.
