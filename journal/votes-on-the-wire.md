# How votes travel

## The problem

A night has 94,000 tasks. One round trip of 80 ms for each, in turn, is two hours. Links lose messages when they break, sites restart,
and a liar may show a vote to one peer and not to another. All of it must fit in 1% of the intermediate data, and for a small job in
256 KB and 1 KB a task. These choices were made by arithmetic before the code was written; the figures here are counts of bytes in the
message formats, not measurements. The simulation's oracle checks the bound in every seed.

## The choices

**A reduce is voted on only once its input is agreed.** The alternative was to put the consumed input into the vote. Then one corrupt
map makes all 4,000 of that site's reduce votes differ: 4,000 disputes that mean nothing, and 4,000 votes more. Holding a finished
reduce's vote back costs one one-way delay a round, and no computing waits for it.

**A reducer reports one digest of whole upstream tasks, not of its own segments.** The coordinator can then compute the one value that
every reducer of the round must report, and holds nothing for each pair of map and partition: 360 million pairs at the target. Which
reducers a replaced map really touched is the engine's business.

**Messages are earned.** A message costs about 250 bytes a peer before its first vote, and a vote 35. Sending every 100 ms is right for
a fast job, but a job that finishes one task a second would pay 2.4 KB a task, against a floor of 1 KB. So a site has 24 free messages,
earns one for every 16 votes or reveals and every 10 MB of intermediate data, and otherwise waits a quarter of an allowance. A round's
last vote, a dispute and a statement have a small reserve of their own.

**Reveals go only to the sites that need them**, which are those whose own votes do not open: 400 bytes a task in all, instead of 490.

**Losses are repaired from state, not from a log.** Three ways were weighed:

| | Against it |
|---|---|
| Acknowledge and retransmit | Acknowledgements flow when nothing is wrong; the sender must keep every message; it does nothing about a liar who withholds |
| Ask for the open tasks whenever progress stops | A site waiting for a dark peer would be sent the live peer's 3 MB of votes again and again |
| **Number the messages, and compare counts in heartbeats** | A repair resends more than was lost |

The last is silent while nothing is missing, and the same request serves a broken link, a restart, a wiped disk and a withheld vote.

## Wrong guesses

- Keeping a site's *first* four votes on a task looked like the natural bound. But a site that was wrong for an hour and is then mended
  could never be heard again, so the newest four are kept.
- That opened another hole: a liar could replay a correct site's old, signed votes to push out its right one. So of a batch that is
  handed on, only the votes that open with a reveal in the same message count. `TallyTest` holds both cases.
- Comparing only the *number* of settled tasks misses two sites that were each shown a different withheld vote; hence the fingerprint.
- We assumed that a standby which is asked to break a tie has both votes. On two cores, a test that pauses the standby showed otherwise:
  its link to one active site was dialled afresh, it compared its result with the loser's vote alone, announced a dispute, and so called in
  the second standby too. A tie-breaker now announces a dispute only once it has every active site's vote.

## What small jobs send

| Job | Sites | Tasks | Intermediate data | Sent | Share |
|---|---|---|---|---|---|
| Sort of one line | 4 | 2 | 52 B | 64 KB | |
| Maps of 20 ms that write 13 KB, in 6 stripes | 4 | 6,252 | 81 MB | 275 KB | 0.34% |
| Maps of 3 s that write 30 KB | 4 | 1,002 | 30 MB | 236 KB | 0.79% |
| Settlement of 300 MiB | 7 | 93 | 94 MB | 248 KB | 0.26% |
| The same | 10 | 93 | 94 MB | 538 KB | 0.57% |
| Settlement of 385 MiB, in 7 stripes | 7 | 588 | 117 MB | 773 KB | 0.66% |
| Settlement of 1,100 MiB, in 10 stripes | 10 | 770 | 326 MB | 1.9 MB | 0.58% |

The rows on maps are from the simulation, which leaves out framing, and the others from a lab's links.
