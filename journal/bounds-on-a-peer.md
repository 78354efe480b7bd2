# What one lying site can make another keep

Date: 2027-01-05
Status: in use
Problem: one lying site could end every correct coordinator with well-formed messages, again after each restart.
Options: check each field where it is used; count bytes on the wire; one table of limits at the door, with a budget for each peer behind it.
Result: the table and the budgets. The two known attacks leave under 60 MB in a heap of 1 GiB, and jobs commit meanwhile.

## How we knew

A review found two attacks, and we repeated both in a lab of four sites with `lab lie d --how amplify`. The dataset had 40 sparse files of
100 GiB, whose index and remembered digests we wrote beforehand so that nothing had to hash 4 TiB. The host was busy, with a load of about 50 on 32 cores.

| Attack | Before | After |
|---|---|---|
| Requests for chunk digests, for 20 s | a, b and c ended with `OutOfMemoryError` | 38 to 57 MB of live heap, from 25; a job took 3 s |
| Heartbeats of 1.9 MB on 140 open jobs, for 45 s | a, b and c ended with `OutOfMemoryError` | 32 to 44 MB; jobs took 2 s, also after a restart of a |

One piece of the digests of such a file allocated 455 MB, and left 52 MB in a cache of 64 entries. It is now read straight from the index.

We then read what every field of every message leads to. That found more of the same kind. The figures are from the simulation, on the former code.

| A liar could | Cost |
|---|---|
| Invent two votes on each task of four jobs of 90,000 maps | 168 MB, and more with each job |
| Claim to run every waiting job | All began |
| Send a high sequence number and a high page number | 250 KB for each open job |
| Ask about every task of a job of 20,000 maps | 2.4 MB of empty ballots |
| Challenge the output of every job at once | Reads without limit, ahead of those of correct peers |
| Go on asking for a blob after its ration was used up | A read for each request, without end |

Others were found by reading, and not run as attacks: millions of tiny replies in the queue of a peer that does not read; a reply full of unknown fields, sent to a
client or as the pulse of a link; a value that was parsed before its signatures were checked; a list of accused sites whose hash table stayed large; 1,024 large
jobs woken by one announcement; and a scrub started by asking for a piece beyond the end of a part.

## Options

**Check each field where it is used.** This was the former design. Most fields had a check, and one forgotten list was enough. Nothing tells the author of the next field.

**Count bytes on the wire.** The transport did, and also counted fields. Neither bounds what is kept for each job, and 4 MiB of waiting messages could be 100 MB of objects.

**One table at the door** (chosen). `MessageLimits` walks the protobuf descriptors, and does not load if a string or a list has no limit. We considered protobuf options
beside each field. They read better, but every program that parses a receipt would load the extension, and the limits could not refer to the constants that they follow from.

A table cannot bound a sum, so whatever grows with jobs has a budget for each peer over all jobs. For votes we considered three:

- A limit for each job, which we had for the signatures. It multiplies by the number of open jobs.
- A limit on all of a peer's votes. Correct peers would reach it with three large jobs, and it would never free anything before a job's end.
- A limit on votes that no agreement accounts for yet (chosen). A correct peer's votes stop counting as they are agreed, and a liar's never do.

To see that a full budget costs only time, we set the budgets for votes, for jobs begun early and for woken jobs to their least, and ran the build's 2,700 seeds. All
kept every promise. Two scenarios that forbid a needless takeover failed, as they should, and passed again with the budget for votes restored.

## Wrong guesses

- We first weighed the queue to a peer by its objects. A correct answer about 90,000 tasks would by that count have exceeded the queue, so messages now wait encoded.
- We first lowered gRPC's own limit on a message to 8 MiB. That would have answered an oversized request of a client with an error instead of closing its connection.
- Our first test of the heartbeats passed on the former code: only 32 of its 130 jobs had begun, and the claims on the others were not kept.
- The 100 seeds with oversized fields also pass on the former code, since they have at most three jobs. The scenario that enlarges every field in turn is the one that finds the list.

## What remains

A site that has lost both a file and its index still gathers the file's digests in memory, 52 MB for 100 GiB, though no peer can bring that about.
Clients, and a site that claims to have lost all its output, are in [bounds-on-a-client](bounds-on-a-client.md).

## The sum

Every string, byte array and list in a peer's message has a limit in `MessageLimits`, and a message that exceeds one is dropped. A new field
without a limit fails the build. What a site then keeps is charged to the peer that caused it, so a liar cannot use up a correct peer's share.
The totals are arithmetic, for one liar.

| What | Limit for each peer | Worst total | Beyond it |
|---|---|---|---|
| Messages that wait for the core thread | 4 MiB of heap, and one message from each of 8 streams. A message has at most 8 MiB and 250,000 fields | 230 MiB | The peer is not read; a larger message is dropped |
| Messages for a peer that does not read | 32 MiB | 32 MiB | Dropped, and repaired by the protocol |
| Pledges, votes, reveals and their signatures on tasks that are not agreed, in all jobs. The journal holds less | 96 MiB | 98 MiB | The peer is heard only on tasks that are agreed or that this site has run, and its reveals are not kept |
| Open tasks on which it has more than one pledge or vote | 256 in each job | 200 KiB for each job | Only its newest are kept |
| Claims, statements and sequence numbers | 170 KiB for each open job | 48 MiB with 288 jobs | Dropped |
| Votes on jobs that are not bound here yet | 32 messages of 64 KiB | 13 MiB | The oldest is dropped |
| Register values without evidence, and names that only this peer speaks of | 16 MiB; 128 names, and 16,384 during a catch-up | 30 MiB | Dropped |
| Reads of the store, for pieces and proofs | 128 at once, of 64 KiB each, on four threads of its own | 8 MiB | Dropped |
| Reads whose piece is not sent | 1,024 in a period, which starts at 32 s and doubles | 64 MiB read in a period | Dropped |
| Ended jobs that are read from the journal for one message | 2 MiB of decisions | 8 MiB | The peer says the rest again |
| Ended jobs that are restored because a peer says that it lost them | 16 MiB that are copied, and 16 MiB that are recomputed | 32 MiB | The others wait, on disk |
| Signed votes of others in one answer | 16 MiB | | The peer asks again |
| Replies from the register | 8 MB a second | | Dropped |
| Lines in the log about its link | Two in 10 s, of 300 characters | | Not logged |
| **In all** | | **500 MiB of heap** | |

Two more costs grow with the jobs that clients have bound. A liar can add about 100 bytes for each task of a running job, by disputing it, and
about 500 bytes for each task that a correct site has run, which the limit on tasks allows for. It can also make waiting jobs begin, within that limit: one job more than
65,536 tasks at a site, which the other sites then follow. With f above 1, add 512 MiB of heap for each further liar.

A site's reply to a client has at most 8 MiB and 250,000 fields, and a value is parsed only once a quorum's signatures on it are checked.
