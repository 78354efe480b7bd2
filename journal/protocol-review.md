# A hostile reading of the protocol

The simulation's liars mutate, replay and forge at random, and the oracle watches results and traffic. It does not watch the heap,
or how long one step takes, and its liars have no sense of timing. So the code was read for what one site can do on purpose. Each
finding below was first shown by a test that failed. Times are simulated; counts are exact.

No way was found to certify a wrong result, to bind a name twice, to have acknowledged output deleted, or to make the core throw.

## What one liar could do

| Finding | Measured | Cause | Fix |
|---|---|---|---|
| Fill the heap of every other site | 50 listings left 51,203 objects, and more would have left more | A follower's nonce counts up, so a liar can answer polls that were never sent. Each listing added to the missing names, and put off the poll that would have cleared them | A listing counts only while no page is being fetched |
| Keep twenty times the promised 16 MiB at each site | A value of 200 KB kept 100,038 objects | The limit counted bytes, but the parsed form was kept too. The transport's count of fields does not look inside a `bytes` field | Only the bytes are kept |
| Spend a site's time outside its own lane | One value was judged 32 times in 10 s | A verdict that waits for a decision was tried again on a timer, in the tick, which the inbox charges to nobody | It stands until that decision is known |
| Hold the core thread for seconds, so that correct sites seem silent to each other | All 5,000 signatures of one message were checked, and all 10,000 entries of one catch-up page judged | The inbox is fair between messages, and nothing bounded the work in one | 128 batches to a message, and 256 instances to a page. Answers are paged to fit |
| Pin 128 requests of 4 MB while the store is slow | A request with a job ID of 4 MB was queued | A blob needs no job, so nothing looked at the ID | A request takes 512 bytes at most |
| Cost 3.4 runs, against a bar of 2.5 | 208 s for a job of 60 s; 43.7 s for one of 6.3 s | See below | A site says that it is kept waiting |
| As a standby, add a run to every job | Active sites ran reduces again on one message of wrong votes | See below | Standbys are heeded only when needed |

Two more need no liar. The stricter meter described below failed seed 19605, one of 20,000: each wiped site forgot what it had
sent, and spent its share of the traffic bound again. Such a site now gives its share up, so lost copies of old output are more
often recomputed. Giving up all of it was tried first, and a wiped site then took 5.8 s to be ready where its test allows 3.2 s.
So it keeps 8 KB, which each lost journal can still add to the bound.

And a site that had seen two agreed results for a task forgot that in a restart, and signed a statement. The
journal held the first result only. The job's record now names the task.

## Allowances compound

A reduce is voted on only when the round before is agreed. A liar that matches each vote just inside the allowance therefore delays
the next round's first vote, which starts a new and longer allowance. With two rounds and the statements that is four of them,
and then the takeover. The first experiment on timing had only liars that were late once.

Giving the standby one budget of waiting for the whole job was the first idea, and does not work on paper. A standby cannot tell
how long the work takes: behind an honest peer that is 20% slower, the faster site's later votes are held back in just the same
way. The faster site does know. So once its own run is an allowance old, it says that it is kept waiting, and the first standby
takes over. Like every claim this can only add work, and the backstop stays beneath it. A site that saw a dispute waits two
allowances, so that a tie-break can finish. A liar that also casts a wrong vote can therefore cost 2.8 runs, by arithmetic.

## A standby that nobody asked

A liar loses votes and moves to the end of the order. From there one wrong vote on each task had them all disputed, and an early
vote on a late task started its timer. So the demotion did not end the cost.

Ignoring standbys for good would stall a job whose active site is wrong while its peer is gone. Believing a standby that says it
has taken over believes the liar. So each site decides by what it sees itself: an absent active site, its own takeover, or an active
site's vote that stays open while nothing moves for an allowance. Then it looks again at all that the standbys have said. The
tally counts their votes throughout, so no threshold changed. The price is up to one more allowance when a site trickles *and* its
peer has a bad machine.

## Tests that had been loosened

| Commit | Change | Verdict |
|---|---|---|
| 9fcab50 | The liar beside a wiped site keeps its serial | Stricter. Before, the liar was itself shown to be old and never voted. With doubts removed from the code, the test now sees two values for one name |
| 46fb5e0 | Tasks of 200 s became 60 s | It hid a needless third run. Restored. The wait for a first vote is now 600 s, not 64 s: one active site is correct, so that timer matters only beyond f faults, which now wait so much longer |
| 9fdca7e, e85269a | No copy of a part was metered once any site lacked its input | Too wide. Now only the pieces that their sender reports as rescues are left out |
| 0152173 | The register's repeats were left out, at up to two a second | No sum can hold for a stall of any length, but this left out repeats that are no stall's. Now only those that the back-off calls for are, once a name has been open for 4 s |
| bf6ec27 | A liar was watched for 10 s, not 60 s | Restored; it passes |
| c09a3bc | Rot came later, and was given 5 s more | A new case. The old one is back beside it, and passes |
| 862ce34 | The floor does not shrink below four sites | The test was wrong |
| ab07c4f | At f = 0 a site need not learn its peers' decisions | The test was wrong |
| e85269a | A task with two possible results is audited less | Only in that new workload, which has a check of its own |

New kinds of fault change what each seed draws, so a seed's number names a scene only at the commit where it was found.

## Seen and left

- A seal lets a liar check guesses at a peer's error, and the single flipped bits of a small output are few enough to try. Only a
  second exchange, with salted commitments, would stop that.
- A signer can pass the audit by disowning its parts while it is challenged. It could as well delete them afterwards. No promise
  rests on the audit: of the f+1 signers of a part one is correct, and the liar is itself the fault that the output has to survive.
- A liar's requests for votes are answered out of the job's traffic budget, which leaves less for repairs. No promise rests on
  the budget either: output is then recomputed, or rescued outside it, and a site with damaged input is one of the f.
- A liar's queued and early messages are limited in bytes, and can take some 150 MB as objects, by arithmetic.
- An active liar that falsely says it is kept waiting earns its peer one demerit at the standby.
