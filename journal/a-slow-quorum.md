# How long may a bare quorum of slow sites take to decide?

## The problem

On an overloaded host, with one site cut off, the outside check saw `dataset rm` exit with 4 after 16.7 s. The other three were "up, but had no decision yet".
We have no logs of that run, so we do not know what slowed them. At a load of 70 and with quick disks, the same removal takes 2 s.

The client gave the whole removal the 15 s of one answer. And when just q sites are up, a round needs every one of them, so one site whose
timeout ends before the proposal arrives spoils it. It gains nothing by that, since the round cannot end before the proposer votes.

## The options

Seconds to a decision on the register's test network, with one site known to be silent. Each message takes 40 ms and a random extra, and links keep their order. Median and worst of 200 runs:

| Extra of up to | 0.5 s | 1 s | 1.5 s | 2 s | 3 s | 4 s |
|---|---|---|---|---|---|---|
| Before | 1.3, 2.0 | 2.4, 7.8 | 6.5, 15.6 | 9.8, 20.4 | 21.6, 39.0 | 29.0, 50.5 |
| 8 s more for a proposer that the quorum needs | 1.3, 2.0 | 2.4, 4.1 | 3.7, 5.9 | 4.8, 7.5 | 7.1, 11.5 | 9.4, 15.2 |
| Either, if the fourth site seems alive and never votes | 1.3, 3.1 | 2.5, 10.8 | 7.7, 20.8 | 10.9, 27.4 | 23.3, 44.7 | 31.2, 64.8 |

| Option | Result |
|---|---|
| Wait longer for a proposer that the quorum needs | **Chosen.** If a peer only seems silent and the proposer is mute, a round takes up to 8 s longer |
| Give a quorum that has answered 90 s to decide | **Chosen too**, for the last row. Dark sites are reported as soon as before. Sites that hear the client but not each other are reported later |
| A longer first timeout | Not tried. Every mute proposer would cost it |

In a lab whose syncs each took 0 to 2 s, four removals took 19.3, 13.5, 16.7 and 12.5 s with only the client's change, and 14.7, 13.8, 14.6 and 12.8 s with both.
So the register's change alone would have left 15 s too tight.

## A wrong guess

We suspected the saving of decisions in the stores. But a site that has decided and not yet saved says so, in other words.
