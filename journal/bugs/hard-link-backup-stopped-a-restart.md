# A hard-link backup stopped a restart

## How it showed

A model that tested the operator's tools from outside backed up a current store with `cp -al`, and restarted its site while another was dark. The site stayed `catching up`, and no job completed. `chown -R` did the same.

## The cause

To expose [a journal that was restored with its store](rollback-that-no-answering-peer-exposed.md), a site whose store was a copy waited for every peer. A copy is known by a file's time of change, which a new link, owner or mode also moves.

## The fix

That rule is undone: an ordinary start needs 2f peers, whatever the store looks like. Going by the inode's number was considered and not built. FUSE may give another at each mount, and a restore in place keeps it.

## The test

`RebuildScenarioTest.aSiteWhoseStoreLooksLikeACopyRestartsBesideADarkSite`.

## What it costs

The rollback above is open again for backups, as it was for snapshots. It takes a restored journal, which the guide forbids, and a second fault. A rebuild still takes such a store for a copy, and its message names the way out.
