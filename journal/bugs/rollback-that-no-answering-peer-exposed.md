# A rollback that no answering peer exposed

## How it showed

[The design of catching up](../catch-up.md#what-that-rule-hid) admitted it, and a model that read the journal listed it as a suspected loss. In the simulation, site a voted while only d was up, and was then restored from a backup.
It caught up from b and c, and was free to vote on that name again.

## The cause

A site that has no reason to distrust its journal hears 2f peers, and the only mark that exposes it may be at another.

## The attempt

A site whose [store looked like a copy](rebuild-from-backups.md) was made to hear all three peers, so that any correct peer's mark exposed its journal.
That [stopped sound sites](hard-link-backup-stopped-a-restart.md), and was undone.

## The fix for a journal that is restored alone

A store's head had the serial number of the site's latest vote, but nothing compared it with the journal's. A start now does, and a site writes a head when a vote has waited two seconds for its decision.
The vote does not wait for that write, so a full store stops none. A head that was copied is not compared, since it may be another site's.

## What stays open

A site whose journal and store are put back together passes for one that was restarted. So does one that gets back only its journal, if its store could not be written or it stopped within two seconds of the vote.

For a snapshot no rule for catching up can help. Take two runs. In one, a stops at some moment, and restarts while d is dark for good. In the other, a goes on to send a vote that only d receives, is put back to that moment, and d is slow.
Sites a, b and c have the same disks and messages in both. In the first, a must vote, since one dark site may not stop the others; so it votes in the second too. Writing each vote to the store first would not help, since the snapshot has the store.
It would expose a journal that was restored alone, but [a full store could then not vote](../register-in-the-stores.md#what-goes-into-the-store-and-when) for the removal that frees it.
Having a quorum record each vote before it counts would tell the runs apart, but is another protocol, with a further round trip before every vote, and was not built.

Such a site counts among the f until the names that were open are bound, so a name is bound twice only with a second fault.

With that second fault no protocol helps, not even one that records votes first. While c is slow, a, b and d bind a value, as they must, since c might be dark. Then a is put back, b lies by going back too, and d turns slow.
Sites a, b and c now have exactly the disks and messages of a run in which d was dark from the start and nothing was asked. There they must bind another client's value, so they do here.

## The tests

`RebuildScenarioTest.aSiteThatWasRolledBackWaitsForTheOnlyPeerThatHasItsVote` and `oneThatWasOnlyRestartedDoesNot`. `aSiteThatWasRolledBackTogetherWithItsStoreWaitsToo` is expected to fail: it asks the opposite of the second, of a site with the same disks.
