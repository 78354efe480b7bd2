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

## A second reading: ended jobs on disk, counters and the clients' budget

This covers what changed after `b5db5bb` in `protocol`, `coordinator`, `transport` and `client`. Again no way was found to a wrong or second answer,
a freed ID, or the loss of a committed part.

| Finding | Shown by | Cause | Fix |
|---|---|---|---|
| A committed job's counters were lost for good, so a Hadoop driver that reads one would fail at every repeat | `CountersScenarioTest`: both signers restart between their statements and the commit | The statement was in the journal, but the totals behind its digest only in memory | They are saved in the statement's transaction (`35de119`) |
| A revoked client's request could be bound after the sites had deleted its code or upload | `RevocationTest`: three sites decide nothing for minutes, then the fourth returns with the only polka, and the name is bound | Tidying took "no valid value and no polka here" for "can never be decided" | Tidying still goes on, but keeps the files of what the site has supported for an open name (`e89e21a`). They stay until another client binds that name |
| One liar could keep every ended job in memory at every site | `ManyJobsScenarioTest`: a peer that changes its mind about a dataset left 941 more objects for 16 jobs | A job whose news was being slowed down did not rest | The slowing is part of the packed state. Wakings now go by the clock, since every message brings a tick (`1cdfb89`) |

### What held

- The archive sees a write until the turn after its sync, on the connection that commits. A failed or damaged read stops the site. No erased prefix reaches an archived key,
  and the keys are those of the former version.
- Tidying lists the code of resting jobs too, and a scrub wakes its job, so it never takes a resting job for one without parts. A job does not rest while a repair or a copy holds its budget,
  and its ledger is saved when it does.
- Only the right counters can have f+1 statements. A wrong digest costs what a withheld statement does. A receipt without the field verifies as before.
- The clients' budget takes only from the client that holds most, and every way out of a call closes its claim. The limit of 2,048 connections now has a test, which fails without the limit.
- Sites judge `from_job` by its form alone, so alike. It enters no digest of data, and a repeat only adopts the files that are bound already.
- A stray map gains a liar nothing. A liar delayed one of four maps by 0.9, 1.9 or 2.9 allowances or for good, voted rightly or wrongly on it, was prompt or 38% late with the rest, and never signed:
  64 scenes for each job. The worst scene took the same time with three allowances for a stray as with one, and with counters as without:

| Maps, and a task's time | Fault-free | Worst | 2.5 runs and 10 s |
|---|---|---|---|
| 16, 1 s | 6.3 s | 23.1 s | 25.9 s |
| 120, 1 s | 32.3 s | 86.8 s | 90.9 s |
| 16, 10 s | 60.3 s | **169.9 s** | 160.9 s |
| 40, 10 s | 120.3 s | **316.9 s** | 310.9 s |
| 120, 10 s | 320.3 s | 806.9 s | 810.9 s |
| 16, 50 s | 300.3 s | **815.9 s** | 760.9 s |

All rows but the fourth are from one run, in which 120 maps of 50 s outlasted the hour that a scenario waits. The comparison was made for the third and fourth rows. There only one scene is over the bar: the liar lags, and votes wrongly on the first map at the last moment. Its peer runs that map again, which
on four slots is one more wave, and the allowance is a share of that longer run. The rule is older than this reading, and was left.

### Tests that were changed

| Change | Verdict |
|---|---|
| `801e06d`: a flood is judged by the calls still held, not by the heap | Stricter. With the budget taken out, the site held 570 MB and the test failed |
| `Heap` skipped the simulated disk | **Looser than it had to be.** It skipped every `Recovered`, so also a core's own copy of its journal. It now skips the disk alone, and the same limits hold |
| `EnduranceIT` takes the least of four readings | Stricter. Both ends are read so, a leak is in all four, and the limit fell from 16 KB to 1.5 KB a job |
| `CunningLiarScenarioTest` shares its set-up; the frozen clock's test moved to `SteadyClockTest` | The same delays, bounds and numbers |
| Seeds draw counters and the number of recent jobs | Without the dice, so each seed keeps its faults. The oracle checks more |

### Seen and left

- A job that is being restored stays in memory. A site that loses all its copies, or says so, therefore costs its peers the former 10 KB for each such job until they are done.
- A job with counters needs f+1 sites that each got every task right. Without counters, sites that each fail on other reduces can still commit together.
- `from_job` is the client's word. If one client binds other files under a job's name, and that job's output is then removed, another's `dataset from-job` with the same two names succeeds.
- The seal of a task with counters changed, and the protocol's version did not, since nothing was released. Such a job must not be running while sites of `b5db5bb` are upgraded.
