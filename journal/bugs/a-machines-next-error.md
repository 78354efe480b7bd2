# A liar found a machine's error in one task, and seconded it in the next

## How it showed

A bit flips in something that a machine keeps, such as a table of rates, and spoils many tasks alike. A site opened its first wrong result to a liar,
which searched for the bit, and pledged the next wrong result before it was told of it. That pledge counted as blind, and the wrong result was agreed.

The review of [the first fix](guessing-an-error.md) found it, in the simulation. It also found that a job ran a few tasks twice after an equal one was cancelled.

## The cause

Opening a pledge let the peer test any number of guesses. So a site had to track all that it had told each peer, over tasks, stripes, jobs and restarts,
and guess which of its errors had one cause. That record missed a machine's errors, and it doubted right results of a cancelled job.

## The fix

A site no longer tells. Sites compare results by a private equality test, from which a peer learns only whether its own result is the same.
[The protocol](../../docs/internals/protocol.md#why-results-are-pledged-and-sealed) has the rules, `Pledger` the code, and `CPace` the key exchange.
The record of openings is deleted, and with it every second run that it caused.

| Detail | Why |
|---|---|
| A result is compared with four of a peer's pledges at most, and a fifth vote supports nothing | Each is a guess, and a liar could send one for every bit |
| Of a peer that has had four results, the old ones are not compared | Two sites that were mended after a long stall used up their tries on old errors, and waited 30 s more |
| After a mismatch a site waits up to 0.5 s for its other comparisons | A new result can no longer be compared without a round trip. One flip cost two reruns, and a tie-breaker called in the next standby: 698 s for 533 s |
| At most 1,024 curve operations for a job in one turn of the core | The same thread sends heartbeats |
| The map from a result to the curve has no branch, and is tested with the vectors of RFC 9380 | At first it called a square root of variable time, which could tell one bit of a hash of the result. No test measures the time |
| `explain` shows no digest of an attempt that lost | Whoever read it could search for the error |

An earlier attempt doubted every pledge until a machine's earlier results had proved right. It made every flip cost several reruns, and was undone.

## What remains

A site that makes the same error on two machines, or twice on its only one, votes for it.

A liar can still guess blindly: four pledges and four votes for each result, and as many again after a restart. One guess for each task cannot be taken from it,
since a right guess looks like a correct peer's result. But the guesses add up over the tasks that one fault spoils. If the liar holds its answers back, a machine
of the target's job computes 360 maps before it is in quarantine. That makes 2,900 guesses, against 80,000 bits in a table of 10 KB. Before the fix their number had no limit.

Two further limits were considered. The second [was built later](guesses-added-up.md), with answers to its troubles:

| Limit | Trouble |
|---|---|
| Doubt a match once the peer has missed many of that machine's results | The liar still learns the error, so the record of what it knows comes back |
| Answer only so many unmatched pledges for each machine | It would be sound. But it throttles short tasks without a fault, and two sites that each have a bad machine could stop answering each other |

## The tests

`GuessingLiarScenarioTest.anErrorThatALiarFindsInOneTaskIsNoUseInTheMachinesNext` and `aJobRunsNoTaskTwiceAfterAnEqualOneWasCancelled` failed before.
The first also fails if a site answers every pledge, or votes at once. `aFifthVoteSupportsNothingThoughTheLiarHasCastFourOnEveryMap` fails without the limit on votes.
`SealTest` tries real single bits against the real key exchange.

The simulation's liars follow the new messages, and its key exchange is a cheap fake. `Guesser` learns an error from any seal, as before, and now from a fifth answer.
Tests that required it to have learned an error now require that it tried, and learned nothing. The planted bug that lets votes be echoed now lets confirmations be echoed too.

## What it costs

- One curve operation for each task, and one more for each peer that runs it. Each takes about 0.1 ms of the core's thread: some 20 s in all for 94,000 tasks.
- In the simulation, 648 bytes a task at n = 4 where it was 632. With three replicas it is 881 for 936, and with four 1,055 for about 1,230, which still passes the floor of 1 KB.
- A task that no peer has run yet takes 760 bytes of heap, where it took 712.
- A liar that withholds a confirmation delays a dispute or a rerun by 0.5 s.
- One of 11,500 new seeds broke a promise: `--disks 150321`, in which a job of 60 tasks meets five replaced disks in 20 s and loses a third of its votes.
  It passes its floor of 316,000 bytes as it ends. Before this change the same seed, which then ran differently, cost 270,000.
- The protocol's version is 5, so [all jobs must end before the upgrade](job-open-during-an-upgrade.md).
