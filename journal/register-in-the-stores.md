# What is left of the register when every journal is lost?

## The problem

All four sites were restored as the guide said: keys, the federation's file and the store, but no journal. They became ready, bound an old job ID
a second time, and deleted every copy of its first result. A site with an empty journal had to hear three peers, but it counted peers that were as empty as itself.
The register was in the journals alone, so refusing was all that could have been done.

## What goes into the store, and when

| Option | Added to a request | Why not, or why |
|---|---|---|
| The lock, before each precommit | One store sync | A decision would itself prove that q stores hold its value, and no client would change. But a full store could not vote for the removal that frees it. And a rebuilt site has still forgotten its prevotes, so an old polka of a liar's could undo an *acknowledged* name |
| The decision; sites tell each other, and then the client | One store sync and one WAN delay, 40 ms | A liar can show the client a decision before any store has it |
| **The decision; the client counts the stores** | One store sync, and the third reply in place of the first | Chosen. The client asks all sites anyway. Sites begin a job without waiting for their stores |

These were weighed on paper; none was timed. Counting only each site's own store would have made `wait` on last year's job need three sites.
So a poll also says that its sender has saved everything, and f+1 sites may speak for a quorum.

## The layout

| Option | At a start | |
|---|---|---|
| Numbered segments of a log | One read | Fewer syncs at a refill. But the journal must map names to segments, and that map is what gets lost |
| A file for each name | A listing of all names | Keeps no state: any loss is mended by comparing two sets |
| **A file for each name, and a head** | One read before voting; the listing comes after, before `ready` | Chosen. The head is written beside each batch, not after it |

The first version had one head. Hadoop deletes a file before it replaces it, so a crash just after an acknowledgement could have left stores without any. There are two now, written in turn.

With a million names the listing and the hourly reading are still linear, off the core thread. Both can be cut into the 256 folders.

## The rebuild

Copying stores to one place would need a way for providers to exchange files, and a second checker of decisions. Instead `site rebuild` sets one flag, and
the usual catch-up counts a site that has read back a whole store. It is not automatic, because it gives up the locks on open names and trusts stores that may be old.

The first rule for "whole" was a count of files. Four stores that had each lost another file would then have rebuilt nothing, so a site that reaches the head's fingerprint counts too.
The first writer also saved what a waiting site learned from its peers. That could fill a gap in the count with other names, so a site now writes only once it has caught up.

## Deletions

Every deletion of output follows a decision on that job, so the loss came from the second binding. An ID that has output in the store and no decision is now refused.
Leftover code and uploads are the one thing deleted without a decision. Never deleting them would let a client fill the store, so only those that a site cannot account for after a loss are spared for good.

## The write-ahead log

The lead was right. `CommitCountTest` flips one bit at five places in the log of 120 commits, and each time SQLite opens the journal with entries missing and no error.
Peers' marks expose that only if a vote was among the lost entries, and the store's head only if a decision was. Parsing the log for frames beyond the damage would copy SQLite's format.
So each commit counts itself, in its transaction and afterwards in a file of eight bytes, which needs no sync.

## What it costs

Two sites that lose journal *and* store together used to come back from the other two, safely only if neither of those lied. Now they wait until one has its store again.
