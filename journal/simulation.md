# Simulating whole sites

## The problem

The rules had been attacked on paper twice, and holes were found both times. Real processes take seconds for one fault, and never
repeat a race. The core reads no clock, disk or socket, so a federation of real cores can run on one thread, from a seed.
[docs/simulation.md](../docs/internals/simulation.md) says how to run it. All times of real work here are from a busy, shared 32-core machine.

## Choices

**The oracle knows the truth, and does not ask the code.** A fake job knows every task's right digest, and every signature passes
through the simulation's hands. So the oracle checks what a site signs against what its engine did, at the moment that it leaves
the site, long before a wrong result would be committed.

**A name counts as bound once the liars could complete its quorum.** Waiting for two real decisions needs a liar that is clever
in the same seed in which the network is unlucky.

**Each seed has a few kinds of fault, not a little of each**, and draws their rates and lengths on a logarithmic scale.

**Bugs are planted by compiling an edited copy of a source file.** A switch in the real code would ship. A fake shell can only
plant the shell's bugs. The price is that a refactoring can move the edited text; the test then fails, and says so.

## What it found in the system

No seed has broken a safety promise. Seeds are those of the commit before each fix; the register had been through a model and a
simulation of its own first.

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| every seed | No site could start | The fetcher's queues were made before the field that they read | 73c5a78 |
| seed 3074 | A job with a hanging task never failed | A site voted a failure after three alike *in a row*. Retries avoid the last machine, so a bad machine's own exception came between them for ever | Three alike since the last success; fc9933c |
| 5 of 20,000 seeds, such as 11141 | A job stalled for ever, though each site had a sound machine | A machine that had erred once sat in quarantine, and the only other one had since gone bad. Quarantine outranks a task's wish to avoid a machine | A task that stays stuck on all the machines that are left ends the quarantine; fc9933c |
| seed 5369 | A nondeterministic job was shown as running for ever | Both diagnoses waited for votes that one liar could withhold while its heartbeats said that all was well | A last diagnosis that believes no claim; fc9933c |
| seeds 13072 and 22515 | Binding one job cost 270 to 320 KB | Each retry of a client was a new offer, with another order of sites or the rival specification, and each new offer was broadcast at once, past the back-off | Only the first offer is; 862ce34 |
| seed 34677 | A job with a task of two possible results was shown as running for ever | Two pairs of sites each agreed on one of them, and no site saw both. Rightly nothing was committed, but every diagnosis looked for an unagreed task | Missing statements are a reason too |
| a scenario | Three minutes into a stall, the last standby ran the whole job for nothing | "No new votes" started it, though the only task that could be voted on had every site's vote | That timer needs a task with no vote; 46fb5e0 |
| the same trace | One disputed map counted as a tie-break for each site that disputed it, towards the limit that starts a takeover | A counter where a set was needed | 46fb5e0 |
| a scenario | A run of 60 s was forecast as 39 s, so a deadline of 40 s drew no warning | The first wave's progress was counted without its time | 46fb5e0 |

## What it found in itself

Each of these failed a seed without a fault in the system. None of the other checks was loosened.

| Symptom | The mistake | Now |
|---|---|---|
| 5 of the first 6,000 seeds never completed | A crash that was armed before the healing fired after it, and nobody restarted the site | No fault fires after the healing |
| A site refused its journal (6356) | It was Byzantine, and had signed a vote with the largest serial number under its own key | Such a site stays down. A correct site that does so still fails the seed |
| A site answered without a decision (16018) | With f = 0 it has to hear from no peer | Only its own decisions are demanded at f = 0 |
| 23 KB broke the floor (22828) | The meter shrank the floor for two sites; the rule only lets it grow | Never below the floor of four sites |
| 438 KB broke the floor (74291, one in 100,000) | For 36 s half of the register's messages were lost and sites lost their disks, and the register kept repeating itself, as it must. No fixed sum can hold for an outage of any length | An unchanged repeat is held to a rate, two a second on a link, as an idle heartbeat is left out. Anything new is still charged to the job |
| A rescue of output broke the floor (111704) | The meter allowed rescues once a site had *lost* its input, and not when it never had any. (The rescue was needless: a one-way cut had made one holder accuse another of not storing its copy) | Both count |
| A failure was said to be voted on garbage (1702) | The task upstream had two possible results, and the other one had been agreed | For such a job the three failures may be on any input |
| A healthy job started a standby | The scenario of the slower site used tasks of 200 s, and a standby starts when no site has voted for 64 s. The slower site played no part | The scenario was first cut to 60 s, which hid a real cost. It has its 200 s back, and the timer was mended: see [the review](protocol-review.md) |

## Can it fail?

Seeds that caught each planted bug, of the first 1,000, when the bug was first planted:

| Planted bug | Seeds |
|---|---|
| A quorum of f+1 | 966 |
| No catch-up | 345 |
| A site counted twice in a decision | 83 |
| A site counted twice in the tally | 51 |
| No backstop | 47 |
| Sending before syncing | 43 |
| Statements of f sites suffice | 15 |
| No traffic budget | 15 |
| Votes that can be echoed | 14 |
| A failure voted on garbage input | 1 |
| Locks ignored | **0** |

The last two were the lesson. The guess had been that twins, mutations and random loss would exercise the locks. They did not: a
name is decided in a quarter of a second, and when messages are lost, so are heartbeats, and sites take the shortcut round the
silent. It took a fault that loses register messages only, and a liar that helps others to lock, denies them its precommit, and
then proposes the same evidence in another order. After that 7 of 2,000 seeds caught it. The failure on garbage is now checked at
the vote, not at the statement: 44 of 2,000.

The first version also spent most of its faults before there was a job to spoil. Four seeds in five now start with the dataset
bound, and faults are also aimed at a site just after it signs something.

The build's 2,000 seeds ran 98% of the lines of `voting` and `register`, and 96% of `custody` (JaCoCo, once). The lines that were
left showed two things missing, which were then added: a store that fails, and a task that has two possible results.

## The target's size

One-off runs with 90,000 maps, rounds of 400 and 1 reduces, 222 MB a task, and 500 tasks of 4 to 5 s at once:

| | Simulated s | Bytes between sites | Tasks at a, b, c, d |
|---|---|---|---|
| No fault | 840 | 43 MB | 90,401, 90,401, 0, 0 |
| a dies after its last map | 1,676 | 56 MB | 90,401, 90,401, 90,401, 0 |
| a's coordinator restarts there | 841 | 43 MB | 90,401, 90,401, 0, 0 |
| 5% of all messages are lost | 842 | 64 MB | 90,401, 90,401, 87,464, 0 |
| a withholds its votes from the standbys | 841 | 44 MB | 90,401, 90,401, 88,952, 0 |

The bound is 200 GB. All four cores and the fakes together took 17 to 28 s of one thread.

## Costs that were seen and left

- Steady loss of messages, or a site that withholds votes from the standbys only, starts a needless third run: requests for what
  is missing back off to 30 s, and the allowance is 8 s at first. It costs work, not time, and TCP does not lose messages steadily.
- A healthy job whose first task takes more than 600 s, plus a split's time at 2 MB/s, starts a standby, since nothing but a vote is believed.
- A stall of any length costs traffic, so a small job that is stalled for long enough passes its floor.

## Speed

A seed is about 4,600 events in 19 simulated seconds, and takes about 20 ms of one core once the JVM is warm. The first profile had
13% in the register's search for a quorum and 7% in wording a site's impediment, both on every idle tick; they are now done when
something changes, or once a heartbeat. What is left is flat: no method has more than 4%. Idle sites are ticked every 50, 125 or
250 ms, by the seed, which is both cheaper and a test of late timers.

## Runs so far

| Code | Seeds | Failed | Core-seconds |
|---|---|---|---|
| Just before failing stores and tasks with two results were added | 0 to 199,999 | 0 | 4,195 |
| Just after | 0 to 299,999 | 3: 34677 and 245619 (one cause) and 111704, all above | 6,030 |
| With those mended (9fdca7e) | 300,000 to 599,999 | 0 | 6,223 |

So a million seeds take about 20,500 core-seconds. Three one-off variants found nothing more: 3,000 seeds with up to 400 s of
chaos and tasks of up to 40 s, 8,000 that all had liars with most of their lies on, and 10,000 of lost disks and damage only.
On two cores of the busy machine the build's seeds took 44 s, the planted bugs 44 s and the scenarios 13 s.

## The million seeds

Seeds 0 to 1,000,001 were first run twice, each time on six virtual machines of 8 cores: 4.6 billion events in 5,200 simulated hours.
No seed gave a wrong answer or broke any other rule of safety. The failures are of completion, and [catch-up.md](catch-up.md) explains both.

| Commit | Core-seconds | Failed |
|---|---|---|
| `6fd96e0` | 17,039 | 46356 and 148025 |
| `4f6e6ec`, with the fix for 46356 | 15,435 | 148025 |

With the fix for 148025, at `8d05d71`, **seeds 0 to 999,999 all pass**: 4.66 billion events in 5,196 simulated hours, for 27,637
core-seconds of one busy host. So do seeds 5,000,000 to 5,099,999 with `--full`, which adds the queue, removals of output and head starts.
A seed draws other faults once the code has changed, so this run does not replay the old 148025; a scripted scene in `CatchUpTest` does.

At `697ec26`, with ended jobs on disk, counters in statements and the excuse for stray maps, **700,000 new seeds all pass**: 10,000,000 to 10,699,999, of which
200,000 with `--full`. A million were planned; the run was stopped to free the host.

At `ed36ff6e`, with stripes and version 6 of the protocol, **30,000 new runs broke no rule of safety, and four failed**: 291 million events in 240 simulated hours, for 12,400 core-seconds of a busy host.
They were seeds from 900,000 and from 1,000,000, in all five modes. `--memory 902968` [lost a job's jar](bugs/an-open-job-lost-its-code.md), which is mended.
`--full 901110` [passed the traffic floor](bugs/lost-messages-passed-the-floor.md), and so did `--disks 902758` and `903486`, in which 11 and 24 disks are replaced. Both kinds are known issues.
The unit tests behind `quorate.thorough` passed at that commit too. `EnduranceIT` and the thorough tests of dark sites were not run.
