# Small jobs passed their traffic floor after many faults

## How it showed

Five seeds of the simulation sent more than a small job's floor. The results were right. The meter stops a seed at the first byte too many, so all seemed to miss by under 2%. Counted to the end, they missed by up to 23%.

## What was sent

The meter was made to count by message and field. Four things were waste:

1. **Every answer to a `Resend` had all split ranges**, with their reveals and every site's votes, though the asker had them agreed. It only needs to hear that they are split.
2. **A site asked for certificates that it had.** It went by what it had told its peers, which the pacer holds back for seconds. All three peers answered each time.
3. **Every standing had the polka**, 360 bytes at four sites. A peer whose last standing had the same one now gets its round and digest, 38 bytes. The last standing counts, and not the best, so a peer that has lost its disk is shown the polka again. The receiver treats the name as it did the polka, so no rule of the register changes.
4. **A site that steps aside gave its reason in each stripe's claim**, in each heartbeat. It now gives it once.

Bytes as a share of the floor, with the seed run to its end:

| Seed | Faults | Before | With 1 and 2 | With all | Of which 3 | Of which 4 |
|---|---|---|---|---|---|---|
| `--wide 630013` | A new disk, 406 tasks | 1.18 | 0.88 | 0.83 | 2 KB | 33 KB |
| `--full 901110` | Over a third of the register's messages lost | 1.04 | 1.04 | 0.83 | 98 KB | 3 KB |
| 701236 | 42% of all messages lost | 1.20 | 1.13 | 1.04 | 33 KB | 0 |
| 711122 | 48% lost, new disks | 1.23 | 1.20 | 1.12 | 1 KB | 32 KB |
| 706521 | Cuts, crashes of all sites, a lost journal | 1.01 | 1.14 | 1.14 | 0 | 1 KB |

Change 2 leaves out messages, after which a seed's faults strike other moments. That is why 706521 got worse: it is no longer the same run.

## What remains

The rest is votes that were lost or that a new disk lacks, and messages about disputes. Each fault costs some, so no fixed floor holds for any number of faults, unless a site stops answering and the job with it.

| Not done | Would save | Why not |
|---|---|---|
| Leave the job's key out of a batch of votes | 1 to 5% | It is signed and journaled |
| Ask one peer at a time for what is missing | Up to two thirds of the reveals in answers, 7% at most | A liar that is asked first costs half a second |

## The tests

`TrafficScenarioTest` has the first two seeds and 711122, which pass.

Seeds 711122 and `--wide 706521` were first the tests of what remains, and expected to fail. But any change of the protocol moves a seed's faults, and these missed by little.
At cab7cd58 both kept to the floor, which failed the build. At b231917a the first sends 0.90 of it, and the second 1.10 again. Two directed scenarios, which miss by far, took their place:

| Scenario | Share of the floor, run to its end | Without the faults |
|---|---|---|
| A job in six stripes while three quarters of all messages are lost | 2.13 | 0.29 |
| A stuck job while all sites restart 100 times | 3.16, and 0.03 for each further time | 0.22 |

With half of all messages lost, the first sends 0.96, or 1.17 if its tasks take 20 s and not 1 s.

Seed 701236 now keeps to the floor: plain, and with a queue, replaced disks, wide jobs, little memory or guessing liars.
