# When is a late digest missing?

Date: 2027-01-10
Status: Stands. It adds to [takeover-rules](takeover-rules.md) and [takeovers-without-waiting](takeovers-without-waiting.md).
Problem: A site that withheld its votes cost a prepared night 2.8 times a plain one. Standbys waited 40% of the run, which is 100 s of the real night, for a takeover of 20. Then one took two stripes, and another none.
Options: A shorter allowance for all; start a standby whenever its cores are idle; wait as long as the takeover would take, and bound the rest by a share of the run.
Result: The third. In simulation no delay costs an even night at high priority over 1.22 times what a dark site does. A quarter-end misses the 1.25, with 1.31.

## The rules

The allowance dates from when a takeover was a whole run. With set-aside records it is a tenth of one, so waiting longer than that for a site that stands still is a bad bargain. A liar can avoid standing still by crawling, so the second rule bounds its whole time.
`LateDigests` has both. Neither needs a new message.

- **Progress is what no one site can fake**: a task that is agreed, or a stripe that is certified, in any stripe of that site. Claims of attempts are not counted, nor are votes, which may be garbage.
- **The takeover's time** is twice the longest that one of the standby's own stripes took for its reduces. The scan says nothing, since a prepared job has none. The wait is also at least 1.5 times the longest gap in the standby's own progress,
  which covers a compressed file of 15 minutes and ranges that end late.
- **The run time is attested** once f+1 sites, and one of each stripe, say that they have run. At four sites those are three. A liar that claims at once only moves it from the slowest correct site to the second slowest.
- **The late site is the one with the most open stripes.** Votes cannot tell, since a site that withholds its confirmations also keeps its partner from voting. Certificates are handed on, so all standbys soon count alike, and each takes one stripe.

Both rules call only the first standby, and only if no other has begun. Whatever they miss falls to the old backstop, which now follows the same order.

## Figures

Simulated, at high priority, as a multiple of the worst dark site's night. Six stripes at four sites. The liar also withholds its part in the register.

| The site | Standard night (6.6 s) | Prepared (3.1 s) | Target-shaped (284 s) |
|---|---|---|---|
| signs nothing | 1.02; 1.18 if it is the binding's proposer | 0.97 | 1.05 |
| votes on nothing | 1.04; 1.19 | 1.05 | 1.05 |
| needs 130% of the time, and signs nothing | 1.02; 1.18 | 0.97 | 1.21 |
| is correct, at half speed | 1.06 | 0.84 | 1.22 |
| runs at 1% of its speed, and signs nothing | 1.05; 1.19 | 1.06 | 1.22 |

Before, the first row took 11.3 s and 405 s, or 1.7 and 1.4. The first rule alone keeps the long night under 1.1, at any priority. The second makes the last three rows.
Not waiting for a replaced site's proposal of the outcome saves 0.85 s, if it is that site's turn.

On real processes (2.1 GiB, four sites of two cores, a host with a load of about 60), in seconds from the binding to the decision. The cases took turns, and every result had the same digest.
The dark site was cut off by a script that waited for it to stall in a last round, which may have added a moment.

| At high priority | Three runs | Median, over the dark site's |
|---|---|---|
| No fault | 3.11, 3.23, 3.28 | |
| A site is dark | 4.26, 4.67, 4.88 | 1 |
| It withholds its votes and statements | 5.21, 5.01, 4.73 | 1.07 |
| It trickles | 4.61, 4.73, 6.15 | 1.01 |
| It withholds, at normal priority | 7.55, 7.53, 7.89 | 1.62 |

`testing/bench/bad-nights late` now has these cases. With 2.1 GiB on four sites of one core, one run each, a site that withholds, trickles or has half its speed cost 0.99, 0.99 and 1.00 times a site that is dark at its first statement (9.0 s).

## What failed

- The first run time left out the stripes that had ended, as the backstop's does. At quarter-end the heavy stripe ends early, so its two sites were compared with the light ones: standbys started without a fault in 7 of 16 cases.
- We first excused a standby while another was "under way", which ends when that one says that it has run. In the moment before its certificate the count of open stripes tied, the order flipped, and a second standby began.

## What remains

- **Quarter-end.** The quarter counts from the heaviest share. If the late site has the heavy stripe too, its takeover is the longest, while a dark site's would have begun earlier at a light standby. That gives 1.31.
  A smaller share would replace the heaviest correct site on every such night.
  Measured again, with every site dark at both moments and late in all six ways: the worst late night takes 9.09 s. That is 1.28 times the test's dark night, in which a light site is lost last, and 1.26 times its own site's.
  It is 1.20 times the worst dark night, in which a heavy site is lost last (7.57 s). The target-shaped night gives 358.8 s against 284.7 and 296.2, or 1.26 and 1.21.
  A light standby could begin sooner only on its own or one partner's word, which the rules forbid.
- On such a night a liar with the heavy stripe can claim to have run, and so make its partner look late. That adds work on idle cores, and no time. Standbys would have to weigh the shares by their agreed bytes.
- The backstop still believes one site's word, so a liar can start the first standby early in a job that only f+1 sites share.
- At high priority, sites whose machines differ by over a quarter replace each other's slowest. On four sites of eight virtual machines, shares of equal size took 26, 30 and 38 s.
