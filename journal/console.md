# The console: what it says, and what that costs

Before it, a site could be asked for `/metrics` and two probes, none of which knew of jobs. The question at 03:00 is "will tonight
make it, and if not, what do I do", and nothing answered it. All figures here are from one host that was busy with other builds
(a load of 20 to 30 on 32 cores), with the settlement job cut into 90,154 maps and 4,251 reduces.

## Keeping it off the core thread

One thread decides everything at a site, so whatever the console reads of a running job delays votes. Three ways were weighed, and
only the last was built:

| Way | Why not, or why |
|---|---|
| Walk the ballots when asked | A ballot holds seals, so telling a right vote from a wrong one takes a hash: about 190,000 for each refresh |
| Copy every vote to a second thread | A second tally, which can disagree with the first, and costs the job something when nobody looks |
| One bit for each site and task, set as a vote is counted; copied out as runs | Tasks run in order, so a set is a few runs. It can hold no digest, by its type |

Answers are kept for half a second, so more pages ask no more of the core. The list of jobs and the audit trail do not ask it at all:
`Chronicle` reads the journal's changes on its own thread. `scripts/scale-one-host console` ran the job with 0, 1 and 20 readers in
turn, each asking for what an open page does. Every answer was right.

| Readers | The job, three runs | The core thread's time on the console's questions | All its turns |
|---|---|---|---|
| 0 | 30.4 s (the lab's first job), 13.8, 12.9 | 1.7, 1.4, 1.3 ms (the script's own scrape) | 8.0, 2.6, 2.2 s |
| 1 | 16.4, 17.6, 12.4 | 22.0, 29.6, 9.7 ms | 3.6, 3.3, 2.0 s |
| 20 | 14.7, 13.4, 13.2 | 17.6, 15.3, 12.5 ms | 2.9, 2.2, 2.7 s |

The job's times are mostly noise, and would hide a change of a tenth; the direct figure is under 0.2% of the job's time, and under
1% of the core's. Setting the bits was not measured apart. The job's JSON was at most 7.8 kB with about ten disputes. Chromium
without a GPU redrew the page in 16 and 18 ms (medians of two runs; the worst were 149 and 280 ms). So the page simply asks again every second.
A stream of events would save nothing, and would need its own way to notice that the site is gone.

## Dates

The core has no calendar, and a client's word on the time could be false. The shell adds its own date to the transaction that saves
a decision, which costs no further sync. The audit trail needed nothing else: the register already holds every request with its
client's signature, at every site. A separate audit file would have been a weaker copy, that a crash could leave short.

## The estimate

The protocol's `Forecast` follows the first vote on each task, which suits a standby that asks how long a run takes. As a time of
arrival it would be wrong just when it matters: after an outage, the surviving site keeps voting while the standby begins from
nothing. The console extends each site's own pace, and takes the (f+1)-th to finish. Two guesses in that were wrong:

- It first counted every standby as able to start now. A unit test showed it promising 34 minutes where the slower active site needed
  40, on the strength of a takeover that nothing would start. Standbys now count only when fewer than f+1 sites are running.
- It believed a standby's pace from 5% of its run on, when that pace is mostly its cold start. Its own pace now gains weight until half way.

One slowed run of each, with site b cut off at 42%:

| | Before the outage | Just after | Range from then on | The job took |
|---|---|---|---|---|
| Own pace from 5% | 114 s | 164 s | 158 to 232 s | 172 s |
| Own pace by degrees | 101 s | 145 s | 135 to 164 s | 166 s |

The jump is gone, but the second run was up to 19% too hopeful. Its reduces took over 40% of the standby's run, where the estimate
assumes 30%. Learning that share from the last job of the same class would mend this for a nightly job, and is not built.

A hopeful time is tolerable; a hopeful "on course" is not. So the verdict has margins, taken from that run. When the maps end, reduces
of 40% leave 1.56 times what reduces of 30% do, and a job that would be late at 1.6 times its remaining time now "may be late". The
standby needed about 120 s where the estimate for a run had been 101, so the last safe moment for an outage is 1.25 runs before the
deadline. Both rest on one run.

## What the first screenshots would have misled about

| A tired reader saw | Now |
|---|---|
| "What to do: Nothing", and under it "needs attention" with a ready command that would release a bad machine | Quarantine is "for the morning", without a command |
| "Have it brought back", beside `quorate sites`, as if that did it | It says to call the site's operator. A command follows only words that say what it does |
| Three clock times in one sentence | One, in bold. The slack moved to "what to do" |
| A full red bar on a stalled job, as if the work were bad | The bar's colour never changes |
| "42% agreed" standing still for 50 s during a takeover | A sentence says why |
| "26,019 unmatched", as if they were mismatches; "waiting" on a job that had ended | "pending"; "never agreed" |
| Trust "Full" beside a silent site; "2 alive, 1 in quarantine" for two machines | "Nothing against it"; "1 in use, and 1 in quarantine" |

The worst showed in a test that holds a job in its last task: 1% of the work was left, so the page said "on course, nothing to do",
and would have until the deadline was near. A long quiet now has its own verdict, and an alert.

Three more were foreseen. A site that is cut off sees every job as stalled, so it says that it may be the one, and the alert rules
ignore it. A page whose site has died would go on saying "on course", so it fades under a banner. And last night's green
"committed" gives way after twelve hours to "no job is running".

## Who may read it

Loopback is not private from a browser: any web page can point its own name at 127.0.0.1. So the `Host` header is checked, and a test
does that rebinding in Chromium. Beyond loopback it takes TLS and a password together. Client certificates from the federation's
file were the other choice; they are awkward in browsers and in Prometheus, and would have put keys that can submit jobs on the
machines of people who only watch.

The page has no framework and no build step, so that a site needs no Node.js and the policy can be `script-src 'self'`. It makes text
nodes only, and the policy's Trusted Types make the browser throw if a later change assigns markup.

A sealed digest would let a lazy peer vote without computing. The chart has no field that could hold one. A failing task's log is
shown only from the bound outcome, since a failure's digest follows from its stack trace.
