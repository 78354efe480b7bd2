# Four signs in place of ten triggers

Date: 2027-01-05
Status: Stands, but for [the head start](takeovers-without-waiting.md). It replaces the rules of [takeover-timing](takeover-timing.md); the last commit with those is `7111909`.
Problem: Standbys followed ten triggers, most of them timers on single tasks. They started for large compressed files and for cold or slow sites, and knew nothing of stripes.
Options: Tune the timers; compare the sites' numbers of votes; time only the whole run, and treat everything earlier as a cheap suspicion.
Result: The third. No false start in the cases that had them, garbage in a long reduce costs 2.0 runs instead of 2.15, and no liar that we tried costs over 2.45. The code is no shorter.

## The idea

Only the last moment decides what a liar costs: one run, the wait, and the standby's run. So one timer is enough for the bound and for completion. It starts when
a correct site says that it has run the job, which needs no peer's vote. Every earlier rule only saves time in cases that are not the worst, so it need not be
certain, and can start a head start that stops when the suspicion passes. [docs/protocol.md](../docs/internals/protocol.md#when-a-standby-starts) has the table.

## Figures

Simulated seconds at the worst moment and site, from `TakeoverTable`. A star marks a standby that started without a fault. Jobs have one stripe, since the old rules knew no others.

| Setting (no fault, s) | Mishap | Ten triggers | Four signs |
|---|---|---|---|
| Standard (8.2) | dark | 16.9 | 17.0 |
| | garbage | 16.5 | 16.6 |
| | withholds its statement | 24.9 | 24.9 |
| | votes wrongly, corrects itself, withholds | 26.5 | 23.9 |
| Target-shaped (288) | 6 s late and 15% slower | 307 * | 335 |
| | slower: by 40% before, a third now | 317 * | 383 |
| | one wrong task; tasks at the standby | 410; 1 | 410; **90** |
| | dark | 577 | 577 |
| | garbage | 621 | 576 |
| | its engine hangs | 632 | **679** |
| | votes wrongly, corrects itself, withholds | 748 | 689 |
| Eight waves of reduces (532) | garbage | 1,120 | 1,068 |
| | votes wrongly, corrects itself, withholds | 1,347 | 1,278 |
| Four large and four small gzip files (240) | none | 241 * | 240 |

Two rows got worse. The standby now works while a long reduce is run again, which is what makes garbage cost no more than darkness, and is wasted if the
second attempt is right. A site that hangs before a long wave of reduces is no longer timed by that round. Where a false start made a job faster, that gain is gone too.

| Six stripes, standard setting, s | No fault | Dark | Garbage | Worst liar |
|---|---|---|---|---|
| Two owners | 8.4 | 13.6 | 11.9 | 22.0 |
| Four owners | 4.9 | 8.9 | 7.9 | 17.4 |
| Four owners, quarter-end | 6.4 | 9.7 | 9.4 | 18.1 |

These assume that a scan is 0.13 of a run. The real one is dearer, so the real times are longer; what carries over is the wait, 1.2 s for a dark site on real processes and 8 s for a liar.
The row for two owners is from before the last option below, which took a dark site at that moment from 13.6 s to 12.7 s.

On real processes at `3e23b96` (four sites sharing three cores, 0.6 and 2.1 GiB) no standby started in twelve jobs: with a site at 80% and at 75% of its speed, with a site that had just
been started, on gzip files of 487 and 313 MB beside three small ones, and with two jobs that shared one site.

## What was tried

| Option | What happened |
|---|---|
| Compare the numbers of votes, with an allowance | Not built. With uneven maps in different orders a site is four votes behind for minutes. The numbers now only say who is behind; the time comes from the gaps between finished tasks |
| An allowance of 45% | It tolerates a site at 70% of the speed, but a hanging site then cost 2.53 runs on one gzip file. 40% stays |
| Each stripe's run time by itself | A site runs its stripes in some order, so a light stripe that came last looked late. A site now reports when its whole share is done |
| A takeover runs beside the site's own stripes, and the site's clock slows meanwhile | Landed in `3e23b96`, removed in `2823704`. A liar that provoked one takeover doubled that site's run where disks set the pace, and cost 1,168 s. With the site's own stripes first it costs 614 s, and a dark site still 500 s |
| The active sites run a disputed map again after an allowance | With garbage from the start they redid hundreds, each a whole scan: 860 s. They now do so only when the stripe is stuck: 533 s |
| Replace a site as soon as it is in the disputes of two stripes | Three bad machines of 250 then doubled the 60 TB night, to 617 s. One of the disputes must now last: 316 s |
| A whole stripe as the head start, when several fall to one standby | It could not share a scan with the others, and a hanging site cost 2.56 runs. It now ends after a quarter of the maps: 2.15 at the moments tried |

## What remains

- We expected the code to shrink. The timers went, but comparing sites across stripes and jobs took their place: about 720 lines of code became about 790.
- A site that withholds one early map, and runs the others at full pace, is now replaced after 141 s of a job whose maps take 130 s. It was replaced after 27 s, and a test
  that demanded this was loosened. Until its maps end, such a site looks like a correct one that runs that map last. The worst case is the same, since the liar could always withhold its last map.
- A cold site may end 8 s late, and no more; one case in the table, with two owners, just passes that and starts a standby. A longer `timing.allowance` adds as much to a liar's time.
- A site whose share is a fifth heavier than every other's, and that is also a fifth slower, is over 40% late. A long job that is nearly all maps then starts a standby near its end.
- In the simulation a site's stripes do not wait for each other between rounds, as they may in the engine.

## The finer rules

- A site that is quiet or idle for under 5% of the job's time so far is not replaced for that.
- The longest allowance needs a new vote within that time, or within the least allowance. A longer one would let a liar cost over 2.5 runs and 10 s.
- A liar that claims a short run starts only one standby early, since the k-th standby believes only the k-th shortest claim.
- The time that a site spent on redoing disputed tasks is taken off its run. A site that is active in two jobs is timed by a clock at half speed.
- A standby that still has stripes of its own breaks only a few ties meanwhile.
