# A site called itself ready because time had passed

## How it showed

A wiped site said that it was ready while a part had one copy or none: when the part was lost, after three hours without progress, and after two
minutes without a peer's answer. An operator takes that as leave to take down the next site.

The review of commit 4742309 found it admitted in the documents.

## The cause

Each wait had a time limit, so that no liar could keep a site unready. The limit was then taken for an answer.

## The fix

Lost output and a restoration without progress keep the site *restoring*. Neither lasts while at most f sites are faulty.

Unheard peers are counted instead of timed. A site goes by the receipt for f of them at most, and for f-1 if it has lost data itself. The copy of
a peer that has long been silent is not counted at all, so the others restore it, and one dark site keeps nobody waiting.

That alone let one liar keep a merely restarted site unready for good. A signer denied its copy to that site only, so the other holder saw no reason to send one.
A site therefore journals the parts that it holds beyond its signatures (`OwedParts`), and after three hours stops waiting for those that it never held.
The same lie kept a removed dataset for ever. The site now recomputes the part from it after an hour.

Input has [a rule of its own](ready-without-its-input.md).

## The test

`ReadinessScenarioTest` and two tests in `OutputCustodyTest`.

## What it costs

After more than f faults, sites stay *restoring* until `quorate output rm` gives the lost output up. They vote, compute and answer meanwhile.
A liar can still keep a restarted site *restoring* for three hours. A large output that has moved takes one more journal entry.
