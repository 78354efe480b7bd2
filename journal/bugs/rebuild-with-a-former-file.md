# A rebuild with a former federation's file forgot names

## How it showed

A model that tried suspected losses on real processes found it. After `replace-key`, all sites lost their journals, and took their keys and the federation's file from an older backup.
The rebuild ended, and all sites were ready. An acknowledged job was unknown, and a cancelled one ran again and committed.

## The cause

A stored decision that did not verify was skipped in silence, and the store was called whole by its number of files.

## The fix

`StoreVerdict` now holds the whole rule, and gives the reason that `quorate sites` shows. A store is whole only if the register has taken in every decision that was listed in it.

Looking for other ways in which a count can mislead gave two more:

- Three sites' signatures make a decision, so all decisions may verify without the new key while a statement inside an outcome does not. The head now says how many keys had been retired, and a file with fewer is refused.
- A head is written beside a batch, and counts the files before it. If the site dies then, a new file makes up the number for a lost one. The head now has the fingerprint of the names that it counts.

The check could have been made by `site rebuild`, before the start. But a store may be away at that time, and the command would have needed a second reader of decisions.

## The tests

In `RebuildScenarioTest`: `aStoreWithADecisionThatDoesNotVerifyIsNotWhole` and the two after it.

## What it costs

A store with another federation's decisions is not whole until they are moved away. The journal of the refused rebuild has some decisions already, and must be moved away before the next try.

A site that dies just after saving a batch of several decisions, and then loses fewer older files than the batch had, still passes for whole. It is one of the f old stores that a rebuild tolerates.
Closing that takes the head's sync before the batch's, and so a second sync for every request.
