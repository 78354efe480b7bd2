# A rollback that no answering peer exposed

## How it showed

[The design of catching up](../catch-up.md#what-that-rule-hid) admitted it, and a model that read the journal listed it as a suspected loss. In the simulation, site a voted while only d was up, and was then restored from a backup.
It caught up from b and c, and was free to vote on that name again.

## The cause

A site that has no reason to distrust its journal hears 2f peers, and the only mark that exposes it may be at another.

## The fix

[A store that was copied is now known as one](rebuild-from-backups.md). Its site hears as many peers as one with a lost disk, which is all three of four, so any correct peer's mark exposes the journal.

## What stays open

A site that is put back to a snapshot of its whole disk, or that gets back only its journal from a time since the last decision, still passes for one that was restarted.

For a snapshot no rule for catching up can help. Take two runs. In one, a stops at some moment, and restarts while d is dark for good. In the other, a goes on to send a vote that only d receives, is put back to that moment, and d is slow.
Sites a, b and c have the same disks and messages in both. In the first, a must vote, since one dark site may not stop the others; so it votes in the second too. Writing each vote to the store first would not help, since the snapshot has the store.
It would expose a journal that was restored alone, but [a full store could then not vote](../register-in-the-stores.md#what-goes-into-the-store-and-when) for the removal that frees it.
Having a quorum record each vote before it counts would tell the runs apart, but is another protocol, with a further round trip before every vote, and was not built.

Such a site counts among the f until the names that were open are bound, so a name is bound twice only with a second fault.

## The tests

`RebuildScenarioTest.aSiteWhoseStoreIsACopyHearsEveryPeerBeforeItTrustsItsJournal`. `soDoesASiteThatWasRolledBackToASnapshot` is expected to fail.

## What it costs

A site whose store was moved to another disk needs all three peers for its first start.
