# One scan, whatever fails

Date: 2027-01-08
Status: Stands, but for [a slow holder](a-takeover-on-many-machines.md).
Problem: A takeover read the whole input again, for records that the site's own scan had just dropped.
Options: Note each line's offset; sort the other stripes too; put their records in Spark's shuffle; put them in files on the machine that scanned.
Result: Files on that machine. A site that takes a stripe over reads 1.05 to 1.28 times the input, and 1.03 to 1.10 times without a fault.

## What to keep, and where

The figures are core-seconds a GB at one site, from **a prototype** on the real kernel without Spark or votes.

| Option | Scan | Takeover | Verdict |
|---|---|---|---|
| Keep nothing, as before | 2.9 | 1.95 | |
| Note each line's offset and stripe | 3.14 | 1.45 | A sixth of the lines touch every page, so the disk still reads all |
| Sort the other stripes too | | | That is a third replica, which the design rules out. Not built |
| Unsorted records in Spark's shuffle | | | Any machine could sort them. But a run writes only after its scan, so they would wait in memory. Spark fetches a partition from all runs or none, and deletes only whole shuffles. Damage would have two suspects. Not built |
| **Unsorted records in local files** | 3.39 | 0.50 | They are streamed, cross no network, and can be deleted at once. The site writes twice as much |

There is a file for each run and stripe. With one for each map, a job of 90,000 tiny maps would make 270,000. With one for all stripes, the disk's read-ahead
would fetch three stripes to serve one.

Stripes that are taken over together still share a scan. So a map that has broken a tie for one of them reads its input once more: its records were one attempt.
Keeping such stripes apart would save that read, and cost a whole scan for each stripe if the records were gone.

## Spark waits for executors that are dead

A map must run where its records are, so its Spark task names one executor, and the engine has Spark wait a day for a named one. Spark drops that wait only if no executor
that any pending task names is alive, and looks only when an executor comes or goes. So one dead holder would stop the stage. A short wait would instead send tasks to a machine
in quarantine. The planner therefore notices when only such tasks are left, and the driver cancels the Spark job and submits it again, which keeps its outputs.

The same rule made a quarantine cheap. Each of the target's 42,000 tasks had named the other 249 executors: 10.5 million objects, and 1.6 GB. Each now names eight, which makes 336,000.

## A takeover in mid-scan

| Option | Verdict |
|---|---|
| Scan beside the site's own scan | Reads the remaining splits twice |
| Add the stripe to the running scan | Saves writing and reading its records. But a scan's maps would differ in their stripes, which every snapshot and kept output assumes they do not. The worst moment is after the scan anyway. Not built |
| Start each map when its records exist | A stage in every tick: 480 shuffles of small blocks at the target |
| Wait for the scan's end | Peers see no progress for minutes, and cores idle behind one slow map |
| **Groups of an eighth, or whatever is ready when a core is free** | Few stages, and no idle core |

## Input that was read

A lab of four sites with two cores each, 512 MiB of payments in six stripes, on a host with a load of 30 to 100. `strace` counted the MiB that each engine read from the input's files.
One run each, and every answer was right.

| | a | b | c | d |
|---|---|---|---|---|
| No fault | 529 | 528 | 528 | 561 |
| a stalls in its reduces, and c takes a stripe over | 540 | 527 | 551 | 528 |
| a is cut off in mid-scan, and each other site takes one over | 613 | 641 | 556 | 577 |
| b's maps are garbage: 53 disputes, and then three takeovers | 539 | 498 | 541 | 653 |

A second scan would add 512. The excess was not traced. Samples, the chunks at the borders of splits, wrong guesses of the read-ahead, and tie-breaks that waited too long can all add to it.
`OneScanEngineTest` is exact: it empties the input after the scan.

## Left

- A machine that turns slow after its scan holds its maps up, until a speculative attempt overtakes it. A site of under ten machines makes none.
- The maps of a holder that dies during a takeover start only when the takeover's other maps have ended.
- Each tie-break is a stage of its own. Thirty in mid-scan lengthened a standby's scan from 4.2 s to 5.5 s, in one noisy run.
