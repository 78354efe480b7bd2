# When a standby takes over

The timers on single tasks and rounds that this page describes have since been replaced: see [takeover-rules](takeover-rules.md).

## The problem

The number that matters most is the time to a certified result when a provider fails at the worst moment. A reducer needs
every map's output, which may not cross sites, so a standby must redo the whole job. The worst moment is therefore the last
one, and the cost is one run, the time to notice, and a second run. Only the middle term is ours to choose.

Noticing too late costs time. Noticing too early costs a third run on every night on which one provider is merely slower.
A site that is dark is easy. The hard case answers every heartbeat and never finishes its last task.

## The options

All figures are simulated time, with the real state machines, at commit baedbdd: 16 maps and rounds of 4 and 2 reduces, 20 s
a task, four tasks at once, 120.3 s without faults. "Trickle" is the worst of five liars: 1% speed, or never finishing the
first map, the last map, the first reduce or the last one. "Slower" is the slowest honest site, in steps of 5%, that caused
no takeover. Each variant is a change of one line in `JobClock` or `Standby`.

| Rule | Dark before its last vote | Trickle | Slower site tolerated |
|---|---|---|---|
| A fixed allowance of 8 s | 2.03 runs | 2.06 runs | 5% |
| 8 s, or 20% of the time so far | 2.03 | 2.20 | 20% |
| **8 s, or 40% of the time so far** | **2.03** | **2.40** | **40%** |
| 8 s, or 100% of the time so far | 2.03 | 3.00 | 100% |
| 40%, and heartbeats ignored | 2.40 | 2.40 | 40% |
| 40%, and an overdue map run alone, without a takeover | 2.03 | 2.54 | 40% |

## The choice

**Two detectors.** Silence (4 s) and a site's own word that it has stepped aside start a standby at once. They are fast, and a
liar evades them. The backstop looks only at votes, which cannot be faked, and is slower. With the backstop alone a dark site
would cost 2.40 runs instead of 2.03.

**40%.** The share is exactly both the slowness tolerated and the trickler's surcharge, so this is a choice of where to stand on
one line. We need 20% tolerated and at most 2.5 runs. 20% has no slack at all on real machines, and 50% none against the 2.5.

**An overdue task means a takeover, not just that task.** The first plan was the cheapest step: run the one map. But a site that
withholds a map also withholds every reduce, so the standby then waits a second, longer allowance before it starts them: 2.54
runs, over the bar. Only a *disputed* map is run alone, because its site has shown that it is working.

**A later standby times the takeover ahead of it from that takeover's start.** Otherwise the votes that the dark site never
matched are already old when the first standby begins, and the second one starts too.

**A deadlocked reduce is announced.** A site that returns garbage only in the last reduce is never silent and never late. It is
found by running the reduce again: a site whose own two results differ, and that still disagrees with its peer, says so at once.
That costs one reduce instead of one allowance.

**A site's clock stops while the site does.** A coordinator that wakes from a pause would otherwise find every peer silent before
it had read their messages, take over, and blame them all.

## What failed, and wrong guesses

- The first run of this experiment used tasks of 100 s, and every variant gave the same figures: 1.11 runs, and no slowness
  tolerated at all. The timer for "no site votes at all" was a flat 64 s, so a standby had started in *every* run, the fault-free
  one too. A 667 MB split at the target's least pace takes 39 s, which was too close. We first added the time of one split at
  2 MB/s, which did nothing for a job that is slow for its size. Then we saw that within f this timer is never needed: one of the f+1
  active sites is correct, and it either votes or says that it cannot. So it is now ten minutes. A job whose first task takes longer
  still gets a needless third run; nothing in its specification says how slow it is.
- A takeover of a small job could finish between two heartbeats, and `status` then left out the very site that had signed the receipt.
  The tests on real processes found it, twice in 24 outages. A takeover, a deadlock and a step aside are now announced at once, which
  also takes up to half a second off the time to replace a site that returns garbage.
- A real job that had been stalled for ten minutes by three bad sites took 85 s to finish after they were mended, for 41 small maps. A
  probe that succeeded did release the stuck tasks, but each had given the same wrong result twice, which sent it straight back to wait
  for a probe of its own: one task every 2 s, or two days for a night. The simulated scene had 16 maps and a limit of a minute, and
  passed. A released task now always gets one attempt, and a scene of 200 maps holds that. The stall itself was as cheap as planned: 72
  core-seconds and 1.06 MB on the links in ten minutes for all four sites, against 83 and 1.03 MB at the idle rate just before.
- That fix released the stuck tasks only if the peer's vote was there before the probe's result. Two sites that are mended together
  probe in step, and their votes cross: with tasks of equal length, a simulated job of 12 s took 219 s. A probe that changed the site's
  result now releases them when the task is agreed, and the job takes 30 s, counting the wait for the first probe.

## A head start

Of the 19.9 s that a job took with a site dark, over four were spent waiting for the silence to be certain.

| Option | Verdict |
|---|---|
| Call a site silent after 1 s | A pause for garbage collection or one slow sync would then cost a whole run and a demerit. Not built |
| Heartbeats every 100 ms while a job runs | By arithmetic half a second more, for 10 KB/s, which a small, slow job's traffic floor cannot pay. Not built |
| Take a broken connection as proof | Helps only when a process dies. The worst case is a silent cut. Not built |
| Start the whole run early, and close it if the site returns | Attempts that are in flight when the job is closed would be taken for outputs that the engine holds. Not built |
| **Feed the standby at the active sites' pace while the doubt lasts** | Chosen. Nothing is ever stopped, and a false alarm costs about as long as it lasted, plus a second and one wave of maps |

The threshold is twice the longest gap that any peer has shown in the last minute or two, so an overloaded host raises it by itself, and
one false alarm prevents the next. A liar can raise it too, but only back to the 4 s. Time in which the standby was itself held up does
not count. Inputs under 2 GB get no head start: a false alarm would run all of such a job.

On real processes (2 GiB, embedded, 2 cores a site, on a busy machine with a load of 17 to 45) the standby began 2.9 s before it called the
site silent, in each of three cuts. Six runs without faults had no false alarm. That is too few to give a rate.

The first version replayed the times of the first votes. A job with little intermediate data sends its votes in bursts two seconds apart, which would
starve the standby, so it now uses their average pace. We suspected that when the first scenes showed no gain at all, and were wrong: their input was under the 2 GB.

At first a disputed reduce started a head start as well, to hide the time of running it again. But on 2 GiB one flipped bit in a reduce then cost 46 and 48 of the job's 118 tasks at
the standby, where running the reduce again is all that it should cost. No test saw it, since their inputs were too small. It was taken out, which adds one attempt at the last task to a job with
garbage in that task: 13.74 s against 13.69 s in simulation.

Two more signs end the wait on a disputed reduce early: every active site has
run the same reduce twice and kept its result, or three quarters of a round are disputed. The second took the night on which a site gets every reduce wrong from 1,770 s to 1,572 s.

## Timing a round by its own votes

The simulated night showed one allowance to be wrong in both directions. 40% of the time so far is 340 s for a last task that takes 76 s, and
too little for a second wave of reduces that take 270 s. The votes show how long a reduce takes, and whether a site is at work on the round at all.

| Night (simulated), s | One allowance | Rounds timed by their votes |
|---|---|---|
| a never finishes any reduce | 1,840 | 1,666 |
| a never finishes the last task | 2,027 | 1,778 |
| a never finishes one reduce of 4,000 | 1,903 | **2,005** |
| a lacks one machine: tasks at the standby | 15,926 | 0 |
| Three of a's machines are bad: tasks at the standby | 24,096 | 96, all of them tie-breaks |

The third row got worse, and is the price of the last two: one reduce that is withheld looks exactly like one that waits for a free core. We took
that trade because a liar that chooses its moment gets 2.4 runs under either rule, while a site that is a machine short is an ordinary night.

Settlement's round of subtotals has since taken the fault-free night from 850 s to 762 s, and the third row to 1,828 s (with 28 core-seconds for a reduce; [scale.md](../docs/scale.md) has the later figures). The honest site that is a machine short ends at 1,028 s, and a standby that
starts then ends at 1,790 s. So a rule that spares that site and meets 1,800 s has ten seconds to aim at. It would fit the model and nothing else, and we did not try.

A dispute used to earn a second allowance, so a liar that lagged and also cast one wrong vote could cost 2.8 runs. It now earns 8 s and 45%.

That holds for a wrong vote on a map. A search over liars that vote wrongly on a share of the *reduces*, correct themselves, and then withhold the last task found worse
(simulated, 50 s a task, four tasks at once):

| Maps, reduces | No fault, s | Worst liar, s | Runs |
|---|---|---|---|
| 16, 4 and 2 | 300 | 743 | 2.48 |
| 16, 8 and 1 | 350 | 980 | 2.8 |
| 16, 32 and 1 | 650 | 2,120 | 3.3 |
| 4, 32 and 1 | 500 | 1,760 | 3.5 |

The honest site runs each disputed reduce again, and the allowance is a share of that longer run. We left it. Until its last task such a liar votes just as an honest site with
a bad machine does, so the only cure is to start a standby for that site too. The documents now state the bound that holds.

## One withheld reduce, and the 30 minutes

A run of the simulated night takes 787 s, so to end by 1,800 s a standby must start by 1,013 s. An honest site that lacks one machine ends at 1,074 s. A liar can send
exactly that site's votes until then, and keep the last. At 1,013 s the standby has seen the same in both cases, so **any rule either starts it for the honest site or
misses the 30 minutes for the liar**. What is left to choose is who makes that choice.

| Night (simulated): seconds, and tasks at the standby | As it is | An allowance of 27% | `--deadline 30m`, before | `--deadline 30m` |
|---|---|---|---|---|
| No fault | 787, none | not run | 787, **11,032** | 787, none |
| a lacks one machine | 1,074, none | 1,074, 12,856 | 1,074, 70,800 | 1,074, 55,773 |
| a loses a machine in the reduces | 1,048, none | 1,048, 8,000 | not run | not run |
| a never finishes one reduce | **1,889** | 1,786 | 1,515 | 1,588 |
| a is a third slower, and never finishes the last task | **1,843** | 944 | 1,516 | 1,588 |

27% fits this night with 14 s to spare, and would cost every job a takeover whenever a site is a machine short. The protocol does not know of 30 minutes; a job's owner
does, and `--deadline` is how to say it. So the rule stays.

Trying that showed a fault in the deadline: it started a standby on the night without faults. All 4,000 reduces run at once, so at the first one's vote nearly all of
their time has passed and none of them counts, and the forecast leapt past the last moment. It now keeps its earlier figure while a round's first wave comes in, which is a quarter of the wait for that round's first vote.
The night of 787 s is close to the limit: with its factor of safety, a deadline of 30 minutes starts a standby at about 800 s.

## The fixed cost of a job

Counted at 80 ms between all parties, not measured:

| Step | Before, ms | Now |
|---|---|---|
| The client looks up the ID and the dataset | 80 | 80 |
| It fetches the manifest, to count the maps | 80 | 0 if its last job had the same input |
| It asks which sites lack the code | 80 | 0: asked with the first step |
| The offer, and the register's three delays | 160 | 160 |
| Votes: one delay for each round that is still unagreed when the last task ends | 40 to 120 | the same |
| Statements, the register again, and the answer | 200 | 200 |

The engine never waits for a vote between rounds, at an active site or at a standby. Starting it before the binding is decided would save up to 120 ms more. That
was not built: the order of the sites is part of what is being decided, and the engine would have to run, and then forget, a specification that lost the race for its ID.

## False alarms, counted

Settlement on 2 GiB, without faults, on real processes at 80 ms, while other work kept the host's load between 26 and 87 on 32 cores. Each lab's first job was cold, and
in 16 of the runs on two cores the pairs were chosen so that half had a warm site beside a cold one.

| Whole lab on | Engine | Runs | Seconds | Head starts | Takeovers |
|---|---|---|---|---|---|
| 24 shared cores, 2 a site | embedded | 8 | 5 to 7 | 0 | 0 |
| | 2 machines a site | 8 | 5 to 14 | 0 | 0 |
| 2 shared cores | embedded | 17 | 10 to 43 | 0 | **1** |
| | 2 machines a site | 8 | 16 to 32 | 0 | 0 |

The one takeover came from the backstop, at a load of 74: a cold site had not voted on map 38 at 11.6 s, 8 s after its warm peer. It was that late, so the rule did what it says, and a longer
least allowance does not fit the 10 s that a trickling site may add.
