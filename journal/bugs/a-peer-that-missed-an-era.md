# With seven sites, lost disks could bind a name twice

## How it showed

[The design of catching up](../catch-up.md#second-hole-prevotes-that-nobody-has-heard-of) admitted it, and a model that read the journal listed it as a suspected loss. A scripted scene on the real register then bound a name twice.
It takes two liars and two disks that are lost one after the other, which is one disk fewer than we had reckoned.

Site a prevotes, loses its disk, and catches up without c. Site c then precommits on a polka with a's void prevote, loses its own disk, and catches up without b, the only correct site that still knows the name. So c doubts nothing, and supports another value.

## The cause

A site with a lost disk hears five of its six peers. The sixth does not learn of its new era, and goes on counting its forgotten votes.

## The fix

| Option | Verdict |
|---|---|
| Hear all six peers | One dark site would hold up every recovery, although f = 2 allows for both |
| Sign the known eras into each prevote | Finding a polka becomes a search, and a signed message changes |
| **Send the known eras beside each vote, and precommit in the first round only on q sites' own messages** | Chosen |

Of those q sites, q-f-1 besides a are correct, and a has missed at most q-f-2 peers. So it has heard one of them. If that one had the name open, a doubts the name, and can show it to c later.
If not, it knew a's era before it voted, and its message makes c drop a's vote. The same count holds for five and six sites. With four nothing changes.

## The test

`SevenSitesTest`, which failed with two values for the name. The model in Spin still has four sites and two rounds for lost disks, so for more sites there are the argument above, this scene and `RegisterChaosTest`, but no exhaustive search.

## What it costs

With more than four sites, each of the register's votes carries about 150 bytes for each peer that has ever lost a disk, and the receiver checks those signatures. A site that is merely shown a polka of the first round waits for the votes themselves.
