# A liar seconded a peer's flipped bit

The pledges described here were later replaced by a private equality test: see [a-machines-next-error](a-machines-next-error.md).

## How it showed

One bit flipped once at a correct site. Its peer, a liar, tried each single bit of its own part against the site's seal, found the error in 0.3 s,
and voted for it. The wrong total got a valid receipt. We had first narrowed the fault model to fit this. That is undone.

The review of commit 4742309 reported it.

## The cause

A seal holds no secret, so it confirms a guess. Size is no defence: only one segment of a map's output changes, the likely bits can be tried first,
and the search divides among any number of cores. Hiding the seal is not enough either. A liar can commit to the right result, get the nonce, find the
error and vote again, which is just what a correct site does after it has run a disputed task on another machine.

## The fix

A step goes before the vote, and the vote stays as it was. A site sends a *pledge*, a hash of its seal and a nonce, and gives a peer the nonce only
once it holds that peer's pledge. It votes when f peers had its result before they could learn it, or when it has computed the result again, on another
machine if it has one, or when the result is agreed. [The protocol](../../docs/internals/protocol.md#why-results-are-pledged-and-sealed) has the rules, `Pledger` the code.

The first idea was to make the vote itself hide, and to discount late votes when counting. Then "agreed" depends on the order in which a site saw the
votes, which a standby cannot check, and a liar can show it two votes for the error. With the check before the vote, a correct site's vote for a passing
error does not exist. So all that rests on "agreed" is unchanged: statements, the next round's input, redoing, quarantine, conflicts, and standing down.

| What could tell a liar a result | Why it does not help |
|---|---|
| A pledge | The nonce is secret, and differs for each site, job, task and result |
| An opening, also when it is sent again | What the liar says afterwards is not blind. The journal has that before the opening leaves |
| An opening to an accomplice | f liars are needed, and the first that was told is not blind |
| A vote, a reveal, a statement, a digest in `explain` | They follow the check, or the agreement |
| A dispute, a concession, a heartbeat | They name tasks, and no result |
| A later round | It is pledged only on agreed input, and what it consumed is never sent |
| A stored part | Peers can fetch only the parts of an outcome |
| An opening before a lost journal | Nothing is blind in the jobs that were open: `Exposure` |
| An opening in another job, of the same kept map or bad machine | The site tracks opened results by their digest until they prove right: `Exposure` |
| An opening of the same map in another stripe, since one flip can move a line between two | The same, for each split and peer: `SharedScans` |

Two details were needed for completion. If two sites each have one bad machine of two, neither can reproduce the right result elsewhere. So a new result
has a new nonce, and waits for the peer's new pledge. And a liar that withholds its openings must not cause second runs, so only a matching result does.

At first a result that one job had opened to any peer made no peer blind in another job. Two equal jobs at f = 2 then waited for each other without a fault,
until standbys took over and tasks ran twice. At f = 1 a standby could cause the same, by pledging every task. Now only the peer that was told is
doubted, and blind peers are counted over all jobs.

| Rejected | Why |
|---|---|
| A slow hash in the seal | Every site pays it for 94,000 tasks. A liar pays it 80,000 times for a part of 10 KB |
| A late vote never counts | Every disputed reduce needs a third site. With input at three sites, one of them dark, one flip stalls the job for good |
| `--replicas 3` | The threshold stays at two votes |
| A private equality test, as in password-based key exchange | It would need no record of openings. But it takes curve operations for each task, in the thread that sends heartbeats |

What remains: a site that makes the same error on two machines, or twice on the only one it can use; a liar that foresees the bit, with eight blind tries, perhaps from what the same machine did to other tasks;
a rollback of the journal that no peer can expose; and an error that was opened in a job which ended before a loss of the journal, and recurs after it.

### A machine's next error

This one stayed open at first. A bit that flips in something that a machine keeps, such as a table of rates, spoils many tasks. A liar finds it in the first opened
result, and pledges the next wrong result blindly. The same goes for two stripes of one kept map, if two open jobs each disclose one of them.

We tried the rule of `SharedScans` for whole machines: no pledge is blind until all that the peer was told of the machine's earlier results has proved right.
That stopped the liar, and cost no run without a fault. But a site cannot tell a liar from a correct peer, so every flip paid for it. One flipped map
cost five reruns in place of one, and one wrong kept map caused a takeover, and 186 s where 121 s are allowed. Ten cases of the fault tests failed, and the history has the attempt.
A next attempt could exempt pledges that arrived before the first opening, and kept maps that were made apart.

Pledges brought one race. The loser of a tie-break could run its map again before the agreement, and the active sites then neither named it nor gave it a demerit.
Now whoever has shown another result for such a map has lost (`CorruptionScenarioTest.theLoserOfATieBreakIsNamedHoweverSoonItCorrectsItself`).

## The test

`GuessingLiarScenarioTest` has a liar whose guesses include every error: in maps, middle and last rounds, kept maps and stripes, with two liars at f = 2,
across restarts, lost journals and jobs. 300 seeds of every build have such liars, and `scripts/simulate --guessing` runs more. `SealTest` tries real
single bits against a pledge. Three of `CunningLiarScenarioTest`'s liars acted on a peer's first vote on a task, and now act on its first pledge.
Expected to fail are `anErrorThatALiarFindsInOneTaskIsNoUseInTheMachinesNext`, `aJobRunsNoTaskTwiceAfterAnEqualOneWasCancelled`, and
`HeapScenarioTest.theLargestJobFitsTheHeapBesideALiarThatFillsEveryBallot`.

## What it costs

- In the simulation, 631 bytes a task at n = 4 where it was 412; with three replicas 931 for 614, and with four 1,228 for 816. To keep slow, tiny tasks under
  the floor of 1 KB a task, a site earns half as many messages. With thousands of such tasks, four replicas now pass the floor, and three can.
- Two more one-way delays before a task is agreed. Reducers do not wait for those, so a job takes about 80 ms longer.
- A disputed reduce is agreed when both sites have run it again, and no longer when the one that erred has.
- A tie-break starts one delay later. With kept maps the reducers would often have begun by then, so a few disputed kept maps run again at once, at both sites.
- A site that loses its journal is replaced in the jobs that were open, even if it is back at once.
- A result that was opened in a job that ended before it proved right, by a `cancel` say, is computed twice the next time.
- Until it is agreed, a task takes about 1.1 KB of heap once its pledge is opened, and 2.1 KB if a liar fills its ballot. The largest job that a heap admits has 1.5 KB for each.
- Messages and the journal have new fields. A journal from before is read, but the seals that it had sent were not hidden.
