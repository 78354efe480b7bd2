# The register: consensus for each name

## The problem

f+1 matching digests show that a result is right, not that it is the only one: two pairs of sites could finish two different
jobs under one ID. Binding a name needs Byzantine agreement. A job makes two such decisions on its critical path, its ID and its
outcome, so both their delay with a site down and their bytes count. A small job may send 256 KB in all, and an outcome with
4,000 parts is about 200 KB by itself.

## Which protocol

| Option | Why not, or why |
|---|---|
| Each site signs one value for a name, once | A two-two split blocks the name for ever |
| BFT-SMaRt | From the survey made before building: no Maven artifact named, peers' messages deserialised unfiltered, an open report of safety holes |
| One replicated log with a leader | Names need no order among themselves, and a dead leader holds up every one of them |
| Tendermint, one instance for each name | Chosen: three delays, no separate view change, and little enough state to model exhaustively |

Only the last was built. We kept its rules, and changed how they are carried:

- **A message is a site's whole standing**, not one vote. Any later message makes up for a lost one, so repeating is one timer.
- **Only each site's latest votes are kept.** A vote in a later round counts as having passed the earlier ones. A liar's million
  rounds take no room, and the price is that a decision whose precommits straggle may be made again in the next round.
- **The proposer's prevote is the proposal.** That saves a message type and a signature.
- **A value with a polka is not judged again.** Evidence can lapse, as when a dataset is removed. If that made a locked value
  unsupportable, its name would be dead.
- **Only a strictly later polka unlocks.** Tendermint also accepts one of the lock's own round, which is the same thing until a
  site forgets a prevote: see [catch-up.md](catch-up.md).

Three simplifications were dropped on paper. Merging the lock with the latest polka is safe, but a liar who keeps back its own
prevote can reveal a fresh polka to one site in every round, and spoil them all. Following anyone who shows q precommits into the
next round lets a liar pull a site out of a round that is about to succeed. And shortcuts without a limit let an instance that
cannot succeed spin at the speed of the network, so they end after 2n rounds.

## How values travel

Every site offers its own outcome at about the same moment, and the outcomes differ in which statements they hold. We built both
ways of spreading them. The figures are from the tests' simulated network, with 40 ms each way and no limit on bandwidth: time
until all running sites have decided, and protobuf bytes among all sites.

| Sites | Value | Who offers | Push to every peer | Pull, and push small values to the proposer |
|---|---|---|---|---|
| 4 | 600 B | all | 120 ms, 17 KB | 120 ms, 14 KB |
| 4 | 600 B | one | 160 ms, 12 KB | 160 ms, 11 KB |
| 4 | 600 B | all, proposer silent | 160 ms, 16 KB | 160 ms, 16 KB |
| 4 | 200 KB | all | 120 ms, 2,410 KB | 120 ms, 610 KB |
| 4 | 200 KB | all, proposer silent | 160 ms, 1,611 KB | 160 ms, 411 KB |
| 4 | 200 KB | one | 160 ms, 1,009 KB | 240 ms, 609 KB |
| 4 | 200 KB | one, proposer silent | 200 ms, 410 KB | 280 ms, 411 KB |
| 7 | 600 B | all | 120 ms, 71 KB | 120 ms, 52 KB |
| 7 | 200 KB | all | 120 ms, 8,446 KB | 120 ms, 1,245 KB |

Pulling loses one round trip when a large value is offered at one site only, which is the rare case. In the usual one it takes
a quarter of the bytes at four sites and a seventh at seven. We chose it. Pushing is commit `9e62b6d`.

A silent proposer costs one delay, not two: once more than n-q sites have prevoted no value, nobody waits for the precommits.
A proposer that is dead but not yet silent costs the first timeout, 1 s. That is a guess at what a busy coordinator's pauses
need; no shorter one was tried.

An instance that all four sites vote on, but only two can support, sent 149 KB in its first ten minutes and 61 KB in the next ten.

## Learning what was missed

A site polls each peer's log of decided names with a cursor. The log's order lives in memory, so a restart resets the cursor; a
fingerprint of the set then saves listing names that both sides have. Comparing hashed buckets would need no cursor, but a bucket
that differs is listed whole, and grows with the register. It was not built. In the test, a site that was cut off learns 2,500
decisions within 5 simulated seconds, while one peer lists names and hands over nothing.

## What the checks are worth

The seeded test passed on its first run, which proved little, so we planted bugs in the Java code.

| Planted | Caught by |
|---|---|
| A quorum of f+1 | seeded test, scenes |
| A site counted twice in a polka | seeded test |
| Locks ignored | seeded test |
| The lock not restored after a restart | seeded test, at n = 4 only |
| The site's own prevote not restored | seeded test |
| No catch-up | seeded test, scenes |
| No eras | one scene, and not the seeded test |
| No doubt | nothing at first. The scene meant for it let the liar's restart look like a rollback, so the liar never voted. Now that scene |
| Unlocking by a polka of the same round | nothing at first; now `LocksTest` |

So random faults find the ordinary mistakes, and miss those that need a particular schedule of lost disks. Those are the model's
work. One longer run of the seeded test, 16,000 seeds in 200 s on a busy machine, found nothing.

## Limits on the shortcuts

After 2n rounds, only a silent proposer's round is cut short, so that a hopeless instance slows down. While just q sites are up, no round can end without its proposer, so they give it 8 s more.
