# A power cut could take the target of a delivered link

## How it showed

The author of the power-cut tests noted it by reading, and the review of commit 4742309 listed it. A test then showed it: a delivery was a link to a new file elsewhere in the store.
The site hashed it and signed that it held it. After a power cut the link led nowhere.

## The cause

The site synced the file, and the folders above the link. The target's name lies in other folders.

## The fix

For a path with links, `LocalVolume` also syncs every folder of the store in which a name is looked up on the way to the file, through any chain of links.

## The test

`StorePowerCutTest.aLocalStoreKeepsWhatADeliveredLinkLeadsTo`.

## What it costs

Two look-ups of a path for each file that is hashed, and a few more syncs for one behind a link.
