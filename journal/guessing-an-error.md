# A liar that guesses a peer's error

Date: 2027-01-05
Status: not built; stated among the README's limits
Problem: A seal lets anyone check a guess. A liar that has the right result can try each single flipped bit, find its peer's wrong result, and vote for it. With f = 1 that result is certified.
Options: a slow hash; a secret key; hiding commitments that are opened after the peer's is held; running a task again; a third replica; f = 2.
Result: Only hiding commitments attack the cause, and they are sound only if a site's second vote never counts, which breaks recovery. The documents now say what a seal gives, and `SealTest` pins it.

## How we knew

A review opened the seal of a small part in 0.5 s, and the flipped total was certified. That takes a bad machine at one site and a liar at another, so it is two faults.
But the documents allowed bad machines beside f faulty sites, and said that a peer cannot copy a sealed digest.

A part of S bytes has 8S single flips. Each needs two hashes, the task's and the part's, over half of the part on average: 8S² bytes in all. `openssl speed` hashed 1.4 GB/s on one core of a busy
host. The rest is arithmetic, and the search divides among any number of cores.

| Output of the task | Core time for every single flip |
|---|---|
| 10 KB | 0.6 s |
| 100 KB | 1 minute |
| 1 MB | 1.6 hours |

Size is no defence. Only one segment of a map's output changes, a liar may try the likely bits first, and it may stay silent for an allowance while it searches.

## Options

Nothing here was built or timed.

| Option | Verdict |
|---|---|
| A slow hash in the seal | Every site would pay it several times for each of 94,000 tasks. A liar pays it 80,000 times for one part of 10 KB, which is no more |
| A key that the liar lacks | The liar is the peer that must compare, so it needs the key |
| A site runs a task again if its peer voted second | One of the two always votes second: half as much work again. It does not help against an error that repeats |
| `--replicas 3` | The threshold stays at two votes. The wrong result has them, and the third site is outvoted |
| Hiding commitments | See below |
| f = 2 | Works today, since the wrong result needs a third vote. It takes seven sites and three runs |

## Hiding commitments

A site would seal its result with a random nonce, and send a peer the nonce only once it holds that peer's seal on the task. The first exchange is then sound: the liar has
committed before it can test a guess.

The running cost is small. Reducers do not wait for votes, so a job gains one one-way delay, 40 ms, for each round whose agreement is still awaited when the next has finished, and always for the last.
A task gains 16 bytes for each of two nonces, and 32 in each of four reveals: 160 bytes on 400. There are up to twice as many messages. Nonces can be derived from the site's key, but which peer was given
which nonce, and which of its seals were held by then, must be synced before sending.

The trouble is what follows the first exchange. The liar commits to the right result, gets the nonce, finds the error, and votes again. That is exactly what a correct site does
after it has run a disputed task on another machine. So each way of treating a second vote gives something up:

| A vote that arrives after its signer was given the nonce | Cost |
|---|---|
| counts | The hole stays |
| counts once this site has repeated its result | The hole stays for a machine that repeats its error, at a site with one machine or with the same defect in two. The lab's bad machines repeat theirs |
| never counts | Sound. But every disputed reduce needs a third site, which must run the whole job first. With input at three sites, one of them dark, one flipped bit stalls the job for good, against the promise of completion |

In either of the last two, "agreed" would depend on the order in which each site saw the votes. A standby cannot check that order, so a liar could show it the two wrong votes, and it would stall on two agreed results. Votes
would have to name the seals that their signer had seen. That reaches `Ballot`, `Tally`, `VoteIntake`, `Resender`, `Announcer`, `VoteLog`, `Disputes`, `Recovery`, and the timers for a nonce that is withheld. I estimate 500 lines,
and a new version of the protocol.

## What else tells a liar of an error

These were found by reading, and would remain beside any commitment.

- **An error that repeats.** What a liar learns in one job it can commit to blindly when the same task runs under another ID.
- **Counters' totals.** Their digest is in a site's statement, unsealed. A task's digest covers its counters, so an error in computing them is voted on. A bit that flips later, on the way to the totals, is not, and a liar can copy that
  digest without any search. This touches the counters only, never the output.

Reveals and the result's digest in a statement follow agreement, and so tell nothing new.

## The wrong guess

I expected commit-then-reveal to be the cheap answer, and its latency to be the question. The latency is negligible. What makes it dear is that Quorate lets a site correct its vote.
