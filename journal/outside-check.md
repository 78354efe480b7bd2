# Checking the promises from outside

The system's own tests were written by those who wrote the system, and share their blind spots. `quorate lab check` was
written without reading any of its source: only the documents, the command line and the job API's signatures.
[docs/promises.md](../docs/promises.md) lists the promises and what counts as breaking each. This entry has the choices, the
counts, the failures, and what was not checked.

## Choices

**Record first, judge afterwards.** The clients decide nothing. So a run can be judged again, and a real record can be doctored to
show that each verdict fails. Receipts are in the record whole; parts and taps are too large, and are kept as digests and sightings.

**Through the command line, not the Java client.** Each call costs about 1.5 core-seconds of JVM start, so eight clients make only
three or four calls a second on eight cores. In return a client can really be killed, and exit codes are checked too.

**A fault stands until the jobs have ended.** With a schedule that heals by the clock, a job that hangs under one fault finishes at the
healing, and passes. Here an auditor waits for every job so far before a fault within f is healed. It only waits for a job that is
known to be bound, since submitting it again might be what wakes it. The price is fewer faults: one in 18 to 25 s of a run.

**Traffic is counted with one job alone.** The links cannot tell jobs apart, and the sites' own figures are what is being checked.

**The leak is a real one.** `lab lie a --how leak` sends one stored segment to the peers. The first attempt to see it caught passed
instead: `a` was a standby, and had no segment. The first large job now prefers `a`. With the leak, that job's traffic rose from
0.08% to 0.38%, so the bound alone would have missed it; the marker was found in all three peers' taps.

## Runs in the lab

Each seed had a virtual machine of 8 cores to itself, with four sites, 80 ms and 200 Mbit/s.

**Every verdict held on every seed.** No rule was loosened or replaced.

| | First run | Second run |
|---|---|---|
| Commit | `b5708ed` | `6fd96e0` |
| Seeds: embedded; with two Spark workers a site | 101-112; 113-120 | 301-312; 313-320 |
| Options | `--duration 390s --large 3` | `--duration 450s --large 6` |
| Hours, summed over the seeds | 3.3 | 4.3 |
| Jobs: committed, cancelled, failed on purpose | 7,335, 207, 354 | 8,675, 209, 447 |
| Calls; of them killed | 35,302; 1,755 | 42,445; 2,027 |
| Downloads checked against oracle and receipt | 11,748 | 14,049 |
| Faults, with the closing kills; episodes beyond f | 640; 63 | 613; 46 |
| Jobs held to the 1% itself; their traffic | 60; 0.08% to 0.33% | 100; 0.009% to 0.32% |
| Messages searched for the marker | 1.8 million | 1.9 million |
| Longest call within f | 21 s | 16 s |

The second run's 20 jobs of hundreds of tiny maps fall under the floor, and sent up to 289 KB, which is 4.6% of their intermediate
data. Seed 117's record was copied while it was being written, so only its verdicts and counts survive. The short run of `mvn verify`
took six and a half minutes on two cores that it shared with other work, and passed.

A third run followed the last fixes, on `4f6e6ec`: seeds 401-404 embedded and 405-406 with workers, `--duration 330s --large 6`.
It had 2,197 jobs, 169 faults and 30 jobs held to the 1%, in 1.2 hours. Every verdict held.

## On separate machines

Four sites of three virtual machines (a head, and two with a Spark worker and a DataNode), HDFS, 80 ms and 200 Mbit/s between
sites, and eight clients on a thirteenth machine (`--attach`, seed 201). Journals and HDFS were on disks that drop unsynced
writes at a loss of power; a file written without a sync just before it came back empty or not at all on all twelve.

**The first run, on `6ed72b2`, lost every acknowledged result.** After power was cut at all sites, no NameNode would start: its first
image, written by Hadoop's formatting almost four minutes earlier, was 0 bytes long. Hadoop does not sync it, and the documents said that it
did. Edits, blocks and journals had survived. No kill in the lab could have shown this. `3fdc0f8` syncs the image. The same fault
awaits any provider whose own HDFS was formatted shortly before it loses power.

The same seed and schedule on `8fe959d`, which has the fix, and then the rest of the schedule:

| Fault | For | Jobs begun and committed meanwhile | Seen |
|---|---|---|---|
| Site a partitioned from everyone | 45 s | 30 | |
| a, b partitioned from c, d | 35 s | 0 | Refusals with a reason |
| Nothing that c sends arrives | 35 s | 23 | |
| Power lost at all 12 machines, under 0.7 s after an acknowledgement | | | Ready 18 s after the start. The last 24 results were fetched while every worker corrupted every map, so none can have been recomputed |
| A worker of b destroyed, for good | 30 s until the next | 9 | |
| The head of d destroyed, then replaced by an empty one | 83 s | 43 | Ready 28 s after its start |
| Power lost everywhere again, under 0.9 s after an acknowledgement | | | The last 24 results were fetched |
| All of site a destroyed, for good, just after an acknowledgement | 260 s | 174 | Then all 548 results were fetched without it |

That is 613 jobs and 3,226 calls in 16 minutes. The seven verdicts that can be seen there held, even with all of the time counted as
within f. Traffic and messages were not observed on these machines.

## What the check missed, and what it does not cover

- **It missed a certified wrong answer.** On the first run's commit, jobs with the same jar shared static fields, so one could use
  another's `--file` table. A review found it (`74dc02f`). The checker's job had no static state and shipped no file; see [the errands](#errands).
- A review of the checker found that no job of the first run had more than 26 maps, spilled, or was known to repeat many pairs; that
  a dead link counter would have passed; and that 3 of 11 outages struck a large job after it had ended. The second run mends these, and
  adds wandering faults, crash storms and a long outage. Nothing was loosened.
- **Most bytes under load are not judged** (2.54 of 2.71 GB in the second run): those of episodes with a lie, lost data or the long outage, since liars, catching up and
  rescues are outside the bound and the links cannot tell them from the rest. A single wipe moved up to 86 MB, which by hand matches the
  rescue of output whose dataset had been removed.
- Only n = 4 and f = 1; HDFS, in those runs, only on the separate machines; inputs of at most 160 MiB. The marker would not be seen if a leak were compressed or encrypted.
- Lies are those that the lab can tell. The rest is in the second table of [docs/promises.md](../docs/promises.md).

Where the documents fell short: none says what `wordcount` takes for a word, or what the built-in jobs' output looks like, so the
oracle follows an example and the data has only spaces. None said when a wiped site stops counting among the f for its *output*; the
check waits for f+1 copies on disk, and "ready" has since been defined to mean that. A refusal beyond f named the healthy sites as
silent too; that is mended. The verifier, written from [receipts.md](../docs/reference/receipts.md) alone, accepted real receipts at its first try.

## Errands

The system then gained streaming and Hadoop jobs, chained jobs, removals, a queue and hashed deliveries. The promises were listed afresh,
again from the documents alone, and three verdicts were added. One rule had to change: `SAVED` no longer demands a `get` of output that a
client has asked to remove.

**Errands beside the dice.** These promises are about sequences: hash, change, adopt. Eight clients that throw dice would hardly ever
produce one, so three more clients follow scripts. They draw from a random stream of their own, which leaves every seed's faults and data as they were.
Their datasets cannot all be refilled, since some are removed on purpose. So after a site has lost its disk, the next fault waits for
the errands under way. That costs faults: in the first two runs, such an episode ended 17 s and 42 s after its healing, the restoring included.

**A first attempt at "a removal takes nothing that a job needs" could not have failed.** It removed the dataset of a job whose one map
slept for 18 s. The record showed the job ending 16 s after the removal, just when a site would first delete anything, and the map may have had its
file open all along. Now the dataset of a job that *waits in the queue* is removed too, and the queue is held for 16 s more.

**The queue has a phase of its own.** Filling the default 288 places would take 430 core-seconds of commands. A short queue for the whole run
would leave the other rules unable to tell waiting from hanging. So the sites restart with three places at the end, which also gives
removed things a chance to come back. The price is that the queue meets only six kinds of fault, all within f.

**The Hadoop job runs in that phase**, since Hadoop's jars are outside the traffic bound and the links cannot tell them from the rest.

**The check again missed a wrong answer that a review found.** On HDFS, `adopt` trusted a digest from `hash` if a file's length and time were
the same (mended in `812e038`). The documents had told users not to do that, so the checker did it on local disks only. Now it does it on
HDFS too. On `80b3abe`, the commit before the mending, seed 503 broke `DATASETS` at its first delivery, and the job on it stalled; that run was then cut short.
A warning in the documents is a place to test, not one to avoid.

`REMOVED` and `QUEUE` are shown to fail on doctored records only, not on a broken build.

On `8025d47`, up to four labs side by side, all thirteen verdicts held on every seed. These runs told only one lie.

| Seed | Options | Hours | Jobs | Calls | Faults | Episodes beyond f |
|---|---|---|---|---|---|---|
| 601 | `--duration 530s --large 2` | 0.27 | 439 | 2,017 | 29 | 2 |
| 602 | `--duration 350s --large 6` | 0.23 | 272 | 1,251 | 25 | 1 |
| 603 | `--duration 470s --large 2 --workers 2` | 0.25 | 341 | 1,521 | 27 | 2 |
| 604 | `--duration 350s --large 2 --workers 2 --store hdfs` | 0.22 | 286 | 1,370 | 22 | 1 |
| 605 | `--duration 150s` | 0.08 | 231 | 1,028 | 17 | 1 |
| All | | 1.06 | 1,569 | 7,187 | 120 | 7 |

Seeds 701 to 703 (embedded) and 704 and 705 (`--workers 2`), of seven minutes each, were first cut off in their closing phases by a time limit around the command,
and so have no verdicts. Run to their end on `b5db5bb`, all thirteen held on each: 1.17 hours, 2,122 jobs, 9,969 calls, 143 faults and 10 episodes beyond f.

## Old jobs, roles and lies

Before the release, coordinators began to keep ended jobs on disk and not in memory, and receipts began to cover counters. The promises
were listed a third time, and `REMEMBERED` and `AUTHORISED` were added. Both are shown to fail on doctored records only.

**Each site is asked alone.** The clients already asked after old jobs at random, but an answer needs only one site's proof, so three sites
could have forgotten everything unseen. Stopping three sites for each question would have been a fault beyond f, in which nothing is owed.
Instead the historian has four homes, whose files give a dead address for all sites but one. That also works on a federation elsewhere.

**The last wipe follows the change of keys**, so the empty site must learn the whole run from decisions that a retired key has signed.
The checker's reader of receipts learned the rule for retired keys from [receipts.md](../docs/reference/receipts.md).

**Lies have a deck of their own, on request.** A run of a few minutes deals only a handful of the 43 cards within f, of which 11 are lies, and five such runs
had told one lie between them. Weighting the one deck would have changed what every earlier seed means. `--lies` leaves those as they were.

**The first trial broke `VOTED` and `SAVED`, through a fault of the checker's** (seed 801). It never fetched the job that it had started
for the last wipe, so the judge had no receipt for it, though three stores held its parts. The job is now fetched, and the rules are unchanged.

**The second broke `AUTHORISED` and `COMMAND_LINE`, through a race of the checker's** (seed 803). The guest was to cancel another's job of five
seconds, but on a crowded host the job ended first, and the guest was told so with exit 3, as documented. Allowing that answer would have let the test pass
without a refusal. Instead the job now runs until its owner cancels it, and a further rule sees that the refused cancel did nothing. Someone who had not written
the replacement (`697ec26`) read it, and found it as strict. In that run, on `0377457`, the other thirteen verdicts held over 1,068 jobs and 59 faults, 18 of them lies.

One rule became stricter. Jobs that began after the links were last read, those of the full queue, had each added 256 KB to the bound under load.

Three runs had seemed to take three minutes to recover from a plain pause or cut. Each time that was the eighth episode, the planned outage
of 140 s; the sites were restored 4 to 5 s after the healing.

## Drills

The check knew nothing of set-aside records, ranges, priorities, folders, confined clients, several inputs, queries or the rebuild.
Drawn faults cannot meet most of these: a set-aside file matters only if it is spoilt between a scan and a takeover, a few seconds in a run.

| Option | For and against |
|---|---|
| More cards and errands in the drawn run | Every seed would change its meaning, the build's too. A run of 90 s plays a few episodes from over 60 cards, so most runs would test none of it. Not built |
| Fixed episodes in every run | They take 341 s on a host at a load of about 70, and the build has no minute left |
| **Fixed episodes behind `--drills`** | Chosen. The seed still draws the sites, data and bits. The build judges only a drill's record, doctored in 30 ways |

A `Drill` in the record says how often its fault struck, so a fault that misses reads `untested`. In the first run, 361 set-aside files were spoilt, and two
flipped bits in neighbouring maps made exactly two disputes and two attempts at the standby. The verifier of folder proofs and the oracle of statements were
written from the documents alone, and agreed with the system at the first try.

Priorities are judged without a clock of their own: the normal job's tasks sleep for an hour, so the high job ends only if it stops them. `attempts` leaves
stopped tasks out, so the record cannot show that the low job's map had begun. That drill runs without the other clients, beside which a low job is owed nothing.

**The first run found a bug**, through an old rule. A prepared night and its audit with `--no-reuse` had the same joined bytes, but two parts were cut 62 bytes apart, and so the result digests differed.
The audit chose its own stripes. The documents told an auditor to use that option, and to compare those digests.
The documents were changed, and the code was not: the release ignores kept layouts under that option, and layouts expire, so the digests could differ anyway.
The rule was loosened for that case. That was a mistake: [the client has since been mended](bugs/audit-had-another-result-digest.md), and the rule restored.

**The second run found a bug in the lab.** With one site dead, nothing was acknowledged for twelve minutes, since another's store saved no decision. HDFS was the first suspect, and was sound.
That site had told the lie `false-store` before, which gave its own store command the number -1 and hid the answer. The register's writer had since taken the same number, and waited for ever.
It shows only if another site is lost before the former liar restarts.

The second checker, which is not in this repository, left 14 of its 67 promises untested in a run of one minute. The reasons:

| Promises | Why | What tests them |
|---|---|---|
| P3, P8, P17, P18, P26, P27, P29 | An episode takes over a minute, and its deck has 36 cards | `--faults kill-two,damage-input,wipe,equivocate --duration 9m` |
| P32 | It looks only into local stores | `--store file` |
| P64 | It looks after twice its patience, in local stores | `--patience 3m` |
| P22, P54, P57 | It has no rule | `QUEUE` and `AUTHORISED` here, the last from `--duration 3m` |
| P56, P65, P66, P67 | It has no rule | [Tests](../testing/check/README.md#promises-that-rest-on-tests). In part, the finale's amplifying liar and runs on HDFS |

| Commit | Checker | Seed | Store | Verdicts |
|---|---|---|---|---|
| `a5ec2a74` | Only the drills, `--lies` | 61101 | Local | The nine new ones held. `RIGHT_BYTES` was **broken** by the audit |
| `a5ec2a74` | The second | 40417 | HDFS | 51 held, 16 untested |
| `a5ec2a74` | The second, with those faults | 40529 | Local | 59 held, 8 untested |
| `789daa1d` | `--duration 40s --drills --lies --clients 4` | 61207 | HDFS | Cut off after 1,000 s, without verdicts: the lab's bug |

That seed was not run again after the lab's fix, and `--patience 3m` was never tried.

## After the traced sandbox

The sandbox had begun to trace its tasks, and the parser, the dealing of pairs, takeovers and submission had changed. The host's load was 80 to 200 on 32 cores.

| Commit | Checker | Seed | Store | Verdicts |
|---|---|---|---|---|
| `106cfd58` | `--duration 60s --drills --lies --clients 4 --workers 2` | 430711 | HDFS | All 24 held, in 31 minutes |
| `106cfd58` | The second, with a wipe beside a liar | 652727 | HDFS | 52 held, 15 untested |
| `b665a7b3` | `--duration 60s --drills --lies --clients 4` | 430822 | Local | All 24 held, in 19 minutes |
| `a2da1d7d` | The second, on JDK 25, with a wipe and two sites killed | 430933 | Local | 57 held, 10 untested. Its damage to input may not have struck |

None of the four tested P56, P57 or P64 to P66, nor P67 beyond the two stores.

**One healing came close to the limit, and its cause was not found.** In seed 430711, after a killed machine beside a liar, the sites took 157 of the 180 s to be all ready,
while jobs went on ending. The record says neither which site was late nor why.

No vote sees an error that all sites share, so three more comparisons looked for those.

| What | Against | Result |
|---|---|---|
| The four generated nights, of 512 MiB in six stripes, on JDK 25 with vectors, each with and without a site cut off | The generator's result | All eight alike, on `106cfd58` |
| 260,000 reports with every field drawn from its whole range, a fifth of them edited, through the kernel alone | The second checker's oracle | Alike with plain code, AVX2 and AVX-512, in one stripe and six, on `106cfd58` |
| Programs in shell, Python, Java, Node and C, under `quorate try` | The same under plain bash | **Five calls gave other answers, and counted** |

In each of the five, a child ended during the call, which then returned early. They were `sendfile`, `recvmsg` and a long read of `/dev/zero`, which `eea06c4d` mends, and after that
`splice` to a socket and a read under `SO_RCVLOWAT`, which `a3936ffc` mends. [The sandbox's entry](following-every-path.md#signals-that-a-task-ignores) has the cause. `try` itself could not notice: all its seven runs were wrong alike.

## The runs before the release

All on `697ec26`; [the last section](#before-the-release) has the counts, and the runs in the lab.

Seed 903 ran on virtual machines: four sites of a head with two cores and two workers with one, HDFS, 80 ms and 200 Mbit/s, and the clients on four cores,
which were what limited the load. The faults were made by hand, in this order, and noted with `scripts/check-faults`.

| Fault | For, s | All `ready` after, s | Jobs begun and committed meanwhile |
|---|---|---|---|
| a partitioned from everyone | 51 | 3 | 21 |
| Power lost everywhere | 11 | 18 | 0 |
| a, b partitioned from c, d | 41 | 2 | 0 |
| Nothing that c sends arrives | 51 | 3 | 20 |
| b equivocates | 52 | 3 | 16 |
| Power lost at d | 41 | 22 | 10 |
| Power lost everywhere, then every map corrupt | 79 | 2 | 0 |
| A worker of b destroyed, and replaced | 105 | 3 | 25 |
| The head of c destroyed, and replaced by an empty one | 85 | 64 | 29 |
| Power lost everywhere | 11 | 29 | 0 |
| d forges | 52 | 3 | 17 |
| b paused | 51 | 2 | 13 |
| c partitioned from a and d | 51 | 3 | 9 |
| a, c partitioned from b, d; power lost at a and at b | 36 | 26 | 0 |
| All of d destroyed, and replaced by empty machines | 180 | 18 | 89 |
| Power lost everywhere, and again while the sites start | 30 | 42 | 0 |
| a claims parts that it does not store | 47 | 3 | 15 |
| b partitioned from everyone | 51 | 2 | 15 |
| The head of c partitioned from its own workers | 46 | 2 | 10 |
| Power lost everywhere, then every map corrupt | 81 | 2 | 0 |
| c withholds, and serves wrong bytes | 52 | 2 | 19 |
| Power lost at b | 31 | 45 | 10 |
| All of a destroyed, for good | 1,247, to the end | | about 150, until the load ended |

Four of the losses of power everywhere were set off by a fresh acknowledgement. Twice the last 24 results were then fetched while no map could be computed rightly.
Without a, each remaining site was asked alone after 28 old jobs, and every result that had not been removed was fetched.

**`COMPLETES` was broken by one call.** Two minutes after a was destroyed, the others began to restore its output. For 14 s c's NameNode then found no place for new
blocks, though both DataNodes were up and their disks of 8 GB were 11% full. Our guess, which was not tested, is that each of many open files reserves a whole block.
A `dataset from-job` that needed all three remaining sites was told "Self-suppression not permitted" by c, never asked c again, and exited 4 after 180 s. Other uploads
reached c meanwhile, and the repeat took 4 s. HDFS's error had been masked by one that a site reports as a final refusal. `d256f4d` mends that, with a unit test;
it does not change how fast output is restored. The verdict stands, and no run on separate machines followed.

Also seen: `quorate sites` called the replaced site d `ready` while none of its machines had joined. So the table's times do not include the machines' joining.

## The counts of earlier runs

### Before the fixes

On commit `629ef2a`, with stripes and kept maps, **all fifteen verdicts held** in one run: seed 1801 with `--duration 6m --lies --workers 2 --store hdfs`, which
made 605 jobs, 3,086 calls and 52 faults. Of its results 26 were in stripes. Four nights were prepared and corrected, all before the finale, and six of those eight jobs reused maps.

On commit `d5e80da`, with Spark's scheduler and shuffle, **all fifteen verdicts held** in one run: seed 1701 with `--duration 6m --lies --workers 2 --store hdfs`, which
made 919 jobs, 4,432 calls and 46 faults.

On commit `6db2557`, and so with the former engine, judged by the checker of `3e77966`. **All fifteen verdicts held on both seeds**, each run once, on a host that was overloaded with other work.

| Seed | Options | Hours | Jobs | Calls | Faults; of them lies | Episodes beyond f | Verdicts |
|---|---|---|---|---|---|---|---|
| 1501 | `--duration 8m --lies --large 2` | 0.35 | 664 | 3,156 | 46; 9 | 3 | 15 held |
| 1502 | `--duration 5m --workers 2 --store hdfs` | 0.29 | 555 | 2,715 | 41; 3 | 2 | 15 held |

They checked 1,918 downloads, among them those of 23 meddling jobs and 48 of their neighbours. Of the faults, 17 were rounds of cleaning scratch folders.
The finale has not been run on a commit that has the defects which it looks for. The checker's slow job, `MarkedJob`, runs in child JVMs,
so faults seldom strike a task in the executor's own JVM here. The tests in `acceptance` do that.

### Before the release

On commit `697ec26`. **In the lab all fifteen verdicts held on every seed. On separate machines `COMPLETES` was broken, by one call.**
No run gave a wrong answer or lost a result. The labs ran two at a time, on a host that was overloaded with other work.

| Seed | Options | Hours | Jobs | Calls | Faults; of them lies | Episodes beyond f | Verdicts |
|---|---|---|---|---|---|---|---|
| 901 | `--duration 30m --lies --large 2` | 0.87 | 1,912 | 8,875 | 104; 31 | 8 | 15 held |
| 902 | `--duration 30m --lies --large 2 --workers 2` | 0.84 | 1,761 | 8,247 | 98; 29 | 8 | 15 held |
| 904 | `--duration 5m --large 6 --workers 2 --store hdfs` | 0.27 | 365 | 1,833 | 29; 1 | 2 | 15 held |
| 905 | `--duration 5m --large 6` | 0.29 | 503 | 2,398 | 32; 3 | 2 | 15 held |
| 903 | `--attach --duration 55m`, on 13 machines with HDFS | 1.19 | 1,460 | 7,933 | 23 episodes; 4 | 7 | 10 held, **1 broken**, 4 untested |

The labs' faults were 67 kills, 66 corruptions, 22 cuts, 17 pauses, 11 partitions, 6 wipes, 5 rollbacks, 5 orders to damage files, and each of the nine lies at least
five times. No disk was filled: those cards were not dealt. 7,207 downloads were checked, among them those of 311 streaming and 26 Hadoop jobs.
Fourteen jobs were held to the 1% itself, and sent at most 0.31%.

The separate machines lost power everywhere at once six times, and at one or two sites three times, and two whole sites were destroyed. With one site gone, another's
HDFS refused writes for 14 s, and a `dataset from-job` that met this waited out its three minutes instead of asking again. Repeating it worked.
`d256f4d` mends that, and **the run on separate machines was not repeated after it**. [A section above](#the-runs-before-the-release) has
the schedule, the failure, and the earlier runs.

On `d256f4d`, seed 906 (`--duration 4m --workers 2 --store hdfs`) had 279 jobs, 1,339 calls and 20 faults in 0.19 hours, and all fifteen verdicts held.
No fault in it was aimed at the mended write.

### With a second checker

On commit `ed36ff6e`, **all fifteen verdicts held** in one run: seed 2742 with `--lies`, which made 117 jobs, 574 calls and 12 faults in seven minutes.
An earlier run, seed 2732 on `f82cd2a0`, had broken `VOTED` and `SAVED` by one `get` that exited 4 on a starved host. Its cause was not proven.

A second checker, which is not part of this repository, judges a record against the whole list above. Its runs take 21 minutes each.

| Commit | Seed | Store | Jobs | Faults | Held | Broken | Untested |
|---|---|---|---|---|---|---|---|
| `ed36ff6e` | 2741 | Local | 164 | 32 | 59 | 0 | 8 |
| `79eca834` | 2743 | HDFS | 183 | 30 | 58 | 0 | 9 |
| `34ef577b` | 2744 | Local | 216 | 34 | 59 | 0 | 8 |
| `fd78d196` | 3701 | Local | 126 | 24 | 57 | 2 | 8 |

In the last run P2 and P46 were broken by two receipts with [a field that the checker does not know](maps-packed-by-bytes.md). Jobs of that size no longer have it.
