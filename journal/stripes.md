# Stripes

Date: 2027-01-05
Status: Kept, although they missed their threshold; see the last section.
Problem: A fault at the end of a job costs a second whole run, because one standby redoes everything while the fourth site idles.
Options: Cut the job into independent stripes, and let two sites own them all (A), or give each pair of sites a share (B).
Result: B is the default, and A is `--sharing-sites 2`. Measured, the worst fault costs 0.88 of what it did under B and 1.01 under A, and B takes 1.8 times the CPU. The aim of 0.65 is missed; the simulation had promised 0.52 and 0.80.

## How we knew

On 16 GiB a job took 8.0 s, and 16.6 s when a site went dark just before its statement. On machines with slow disks it took 466 s and 882 s. No timer can help, since
the standby must run every map before it can run one reduce. Two standbys cannot simply divide the reduces either: the next round would need both halves in one place, and
intermediate data may not cross sites. What they can divide is a part of the job that is independent from its maps to its output. We call that a stripe.
[docs/protocol.md](../docs/internals/protocol.md#stripes) has the rules.

## Who owns a stripe

One function, `StripeOrders`, gives both assignments from one number in the binding: how many sites share the stripes.

- **A.** Two sites own all six stripes, and certify them in turn. After a loss each standby takes every other stripe that is still open.
- **B.** Each of the six pairs of sites owns one stripe. After a loss each of the three survivors takes one.

A site that runs any stripe scans all input. A prototype measured that keeping no line costs 0.13 of a run, a sixth 0.29, and half 0.59. The simulation's engine uses those
figures; in the target-shaped setting a scan costs the same whatever it keeps. Each cell is the worst of 15 moments, and under B of all four sites, in simulated seconds
(`TakeoverTable`, at `2823704`):

| Setting | Fault | One stripe | A | B | B, with 30% of the records in one stripe |
|---|---|---|---|---|---|
| Standard | None | 8.2 | 8.4 | 4.9 | 6.4 |
| | A site goes dark | 17.0 | 13.6 | 8.9 | 9.7 |
| | A site returns garbage | 16.6 | 11.9 | 7.9 | 9.4 |
| | A liar withholds its statements | 24.9 | 22.0 | 17.3 | 18.1 |
| Target-shaped | None | 288 | 287 | 259 | |
| | A site goes dark | 577 | 529 | 501 | |
| | A site returns garbage | 575 | 527 | 619 | |
| | A liar withholds its statements | 690 | 661 | 614 | |

A gains little, because its stripes share one scan and so are all certified in the last fifth of the run. A fault just before that costs each standby half a job.
B costs CPU: by the same figures four half runs are 1.18 times two whole ones. Where the scan is all that counts, B reads the input twice as often.

B loses in one cell. When a site corrupts its maps halfway through a slow scan, the standbys finish their own stripes before they break the ties. Meanwhile the faulty site's correct partners
run up to 200 disputed maps again, and each of those is a whole shared scan.

**These figures are only as good as the 0.59.** The first real runs were far from it: a site that kept half of the lines took longer than one that kept all.

## Measured

The standard setting at `6356e9a`, in turn with `2e777a8`; medians of three runs. [the journal](measurements-before-the-release.md#stripes) has the ranges, the other nights and the bars,
and [stripes.txt](../testing/bench/results/stripes.txt) has every run.

| | No fault, s | Dark, s | Garbage, s | Core-seconds a GB without a fault, hashing included |
|---|---|---|---|---|
| Before | 7.72 | 15.7 | 16.2 | 10.5 |
| A | 9.67 | 16.3 | | 13.3 |
| B | 8.46 | 14.2 | 12.0 | 18.6 |
| One stripe | 9.24 | | | 12.8 |
| One stripe and three replicas | | 10.2 | | |

B beats A by the main number, but it stays above 0.8 of the time before, which was our threshold for keeping stripes at all. A third replica does better than either here.
One traced run under B, at `1c53bf4`, shows why:

| Until, s | |
|---|---|
| 0.3 | The job is bound |
| 6.8 | The maps, which keep half of the lines. Maps that keep all of them end at 5.3 s when only two sites are busy |
| 8.5 | Each site's own reduces. The victim goes dark at 7.6 s, and the survivors begin its stripes as soon as their own have ended |
| 13.8 | Each survivor scans the input again, for one stripe |
| 13.9 | The statements and the register |

So half of the lines cost about a whole run, and a sixth costs over half of one. The predictions were 0.59 and 0.29. There are two causes. [The scan](a-cheaper-scan.md) costs twice what the prototype's did.
And sites on one machine slow each other down: the same work took 1.19 times the CPU when four sites did it as when two did. With 4 cores a site, which leaves half of the machine idle, a dark site cost 0.78 of the time before.

Tuning took B with a dark site from 15.1 s to 14.2, and A from 19.4 to 16.3; each first figure is a single run. Fewer partitions changed nothing, and the collector used under 1% of the CPU.

**The worst moment.** At a site's first statement three stripes are lost, and at its last only one, but the takeover starts later. In the final runs the first was worse, 14.2 s against 12.8.
In single runs before, the last statement took 14.9 s, the first 11.6 to 13.8 by victim, and garbage at four moments at most 13.1. The benchmark used to miss the moment of a statement,
because the victim's proposal of the outcome carried it. The victim now also stays out of the register once the job is bound, and no strike at a statement has missed since.

## What we guessed wrong

**A fixed order for each stripe would spread a loss evenly.** It cannot. For that, the stripes in which site d is the first standby would have to hold each of a, b and c exactly once,
and pairs cannot cover three sites. With fixed orders some survivor gets two of a lost site's three stripes. Twelve stripes would mend that, with twice the votes.
Instead the standbys' order depends on which site is lost (`orderReplacing`). Only the timer that no liar can stop keeps the fixed order, since a liar could make standbys suspect different sites.

**Statements need not be handed on.** With one stripe, a site that has f+1 statements offers the outcome. With several, a liar can withhold its statement on ab from b, on ac from c,
and on ad from d. Each standby then sees its stripe certified and does nothing, and no site has all six. The job never ends. Now certificates are journaled, announced and handed on.

**Each stripe can have its own stream of votes.** That was the smallest change (`452f9e4`), but a shared scan finishes one map for several stripes at once, and each vote then paid for its own signature and message.
Two seeds broke the traffic floor of small jobs. `2b8ae54` gives a job one stream, with tasks numbered through the job. On the same 600 seeds, the worst job used all of its floor before, and 0.55 after. Jobs of one stripe use up to 0.45.

## Memory

The largest job planned for has 90,000 maps in each of six stripes. Nearly all of its tasks are agreed without dissent. Their seals follow from the agreed result, and this site's attempt is that
result and a machine's name, so neither is kept. These are the simulation's counts of one coordinator's live objects when its maps are done:

| | Bytes a task | At 544,000 tasks |
|---|---|---|
| Before, measured on a tenth of the maps | 830 | |
| A, an owner and a standby | 182 and 217 | 94 and 112 MiB |
| B | 242 | 125 MiB |
| A, an owner whose partner is dark, so that nothing is agreed | 638 | 328 MiB |

The core spends about 15 µs on a task at that size, and 25 µs at a tenth of it. All links together carry 230 MB, which is 0.001% of the intermediate data.
The limit on tasks still counts a kilobyte each, for the last row and for a liar's votes. One job at a time may pass that limit fourfold, so this job fits the default heap.
If three such jobs were bound in the same second, and sites began them in different orders, they might not fit.

## What the simulation ran

Seeds from 20,000 on give six jobs in seven between two and seven stripes. Their liars also withhold by stripe, move seals and statements between stripes, and forge certificates.
8,000 such seeds pass with one stream of votes. Before that, 3,600 found only the traffic floor.

## Why stripes stay

B is the best that we have by the main number without an extra replica: 14.2 s against 15.7 in the standard setting, and 508 s against 882 [where disks set the pace](../docs/internals/target-shaped.md).
The second gain is mostly that of reading ahead and of slices, and one stripe has not been timed there since. B misses our threshold: it takes 0.88 of the former worst case, not 0.8. These attempts were not made, and none is planned:

| Attempt | What it could save, estimated |
|---|---|
| The first scan notes each line's length and stripe, so that a takeover neither finds line ends nor builds keys | Up to 1.5 s of a takeover's 5 |
| A head start without a barrier after each few maps | Up to 1 s. One stripe alone on an idle host takes 4.0 s |
| Quicker heartbeats from a site that owes a statement | Up to 0.8 s, when the victim is the last to finish |

Stripes stay as the default all the same. They lead on the main number, and taking them out would be a larger risk than mending them was.
