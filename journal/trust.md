# What to hold against a machine, and against a site

## The problem

Published fleet studies put bad CPUs at 4 to 10 in 10,000, and a bad core repeats its mistake. Among 1,000 machines it is ordinary
for two providers to have one at once. If every lost vote counted against a whole site, f = 1 would be spent on most nights. And if
nothing were remembered, each night would pay for the same bad machine, or the same trickling provider, again.

A shared reputation would need its own agreement, and would give a liar a lever on everyone's view. So the question was only what
each site should remember by itself, and what that may change.

## The options

Simulated time, with the real state machines, at commit baedbdd. A job is 22 tasks of 1 s, and takes 6.3 s without faults. A site has
two machines.

One of site a's two machines flips a bit in everything; ten jobs in a row, each with a and b active:

| | Attempts beyond the 440 needed | Time in all |
|---|---|---|
| No memory: rerun elsewhere each time | 320 | 94.2 s |
| **Quarantine at the first lost vote** | **12** | 113.4 s |

Site a works at 1% of its speed and answers heartbeats; thirty jobs in a row, placed by the sites:

| | Jobs that waited for it | Time in all |
|---|---|---|
| No memory: sites take turns | 15 | 326.1 s |
| **A demerit, forgotten five jobs later** | **8** | **262.7 s** |

## The choice

**Machines first.** An attempt that read the agreed input and lost the vote is proof against one machine, and only its own site needs
to know. One such proof is enough, since bad cores repeat. The last machine is never put in quarantine, nor more than a quarter of a
site: so many at once point to the job or the input. An attempt that ran out of memory or time blames nobody, and neither does a
damaged segment unless the evidence singles out the machine that held it.

**Sites second, and gently.** A demerit only moves a site down the order that this site proposes, and wears off. A standby does no
work by which it could prove itself, so the only way back is to be tried again; the eight jobs above are those trials. Never trying
again would make the fourth provider useless after one bad night, and leave nobody to move up when the next one fails.

**Trust never changes a threshold**, and a vote from a distrusted site counts like any other. So a liar that gets an honest site
blamed gains only a different order.

**Blame is withdrawn** when the job turns out to be nondeterministic, and is not given for silence when more than f peers are silent,
because then the fault is more likely one's own link.

## What failed, and wrong guesses

- We expected quarantine to save time. With two machines it *cost* 20%: it halves the site, and the job waits for the slower of its
  two active sites, while without it a standby soon took over with all its machines. What it saves is work, 27 to 1. At 250 machines
  the loss is 0.4% of a site.
- Quarantine could stall a job for ever, which the simulation found: a machine that erred once was in quarantine, and the only other
  one then went bad for good. A task that stays stuck on all the remaining machines now lifts the quarantine.
