# Voting on ranges of tasks

## The problem

Stripes made 540,924 voted maps of the target's 90,154 splits, and the private comparison gave each two curve operations. `testing/scripts/scale-one-host ladder` went from 14 s to 123 s,
at 250 µs of a coordinator's thread for each map. No test noticed, because the simulation's key exchange is free. At 650 bytes a task, jobs of small tasks also passed 1%.

## The options

Only the last was built. The others' figures are arithmetic.

| Option | Why not |
|---|---|
| Curve operations on other threads | 1.09 million still take 109 core-seconds, and 348 MB still cross. With a free key exchange the core needed 33 s all the same |
| A range is a large task | One wrong map would run 353 again, and a tie-break as many |
| Vote on ranges, and reveal every task to the standbys | 180 bytes and a ballot for each task remain, which is over 1% of a map that writes 13 KB |
| Fetch a range's results on demand, from a site that voted | Those sites may have lost them in turn, unless each journals all before it votes. A second way would still be needed |
| A tree of ranges | Each level costs a round trip and gives a liar a guess |
| **Two levels: a range is a shortcut, and a split range is voted on task by task, as before** | |

A range is one more subject with a ballot, so pledges, votes, reveals, repeats and the journal serve it unchanged. Whatever goes wrong splits it, so the arguments for disputes and completion
are the old ones. A journal from before ranges has single votes, which split their ranges as it is read. That is all the migration.

With √n tasks in a range, one split costs as much as all ranges. The cap of 256 ranges ends the growth at 65,536 maps. The last round has no ranges, since every site needs each part for the outcome.

## What it gains

`TargetShapeScenarioTest`, at a site that runs all six stripes:

| | Task by task | Ranges |
|---|---|---|
| Curve operations | 1,089,864 | 3,408 |
| Votes | 544,932 | 1,704 |
| Bytes between all sites | 348 MB | 1.35 MB |
| Journal, half-way through the reduces | 127 MB | 0.41 MB |
| Heap, at the same time | 113 MB | 94 MB |
| Time in the core without the curve; single runs on a busy host | 33 s | 4.2 and 4.8 s |

The curve operations now take about 0.34 s, so they stay on the core's thread. What is left grows with the engine's reports, of which there is still one for each task. The ladder has not been timed again.

An open task takes 335 bytes while its range is whole, and up to 1 KB once a liar has split it. So only 700,000 tasks have ballots at a time, and ten times the target weighs 2.8 GB.
That is worked out from 30,000 tasks; [a run of that size](ten-times-the-night.md) corrected it.

| Traffic in the simulation | Task by task | Ranges |
|---|---|---|
| 4 sites, 6 x 1,040 maps, 81 MB | 4.9% | 0.34% |
| 4 sites, 1,000 maps of 3 s, 30 MB | 2.9% | 0.79% |
| 7 sites, 7 x 38 maps, 92 MB | 1.2% | 0.57% |
| 10 sites, 10 x 38 maps, 92 MB | 3.3% | 1.5%, of which 0.85% is the cost of a job of one map |
| 10 sites, 10 x 128 maps, 310 MB | 2.1% | 0.52% |

## What it costs, and wrong guesses

- A wrong task is found when its range is complete, and one round trip later than that. `status` counts agreed tasks a range at a time.
- Any peer, even a standby, can split every range. The job then costs what it did before. At first one such message was acted on in a single turn of the core; the tasks now share the quota of key exchanges.
- We expected the takeover rules not to notice. But a site was behind only once its peer had finished a range, which put a takeover off. Among the maps, the attempts that heartbeats claim now count too.
- A range first earned messages as one task does. A burst of ranges used up the pacer's credit, and the last job above took 5.3 s for 3.0. Hurrying only a round's last range gained 0.1 s.
  Counting a range as up to 8 tasks gave 3.0 s for 4% more bytes, and up to 32 gained nothing more.
- A missed range is a guess at every machine in it. Among the 16 misses, one bad machine at a peer would soon use up the budgets of all machines here, and have sound tasks disputed.
  So it stays among the 32 unanswered pledges, and after 8 such misses ranges are split without a test.

## One rule in place of the budgets

The rule would be: after a peer's miss, answer it only on results that were computed twice. A prototype made the first miss spend a machine's budget for good.
With one flipped bit in 400 maps, the standby ran 109 tasks for 1. A site cannot tell a liar's miss from the one that its own error, or a correct peer's, causes.
Nor would it be less code: a liar sees its miss first and need never confirm it, so the limit on unanswered pledges would have to stay. The budgets stay.

## The rules that follow

| A site **splits** a range when | |
|---|---|
| its result differs from a peer's, from the agreed one, or from the one that it pledged | so it pledges one result for a range, and answers one pledge of each peer |
| a task fails, meets damaged input, or meets trouble twice | so the other tasks do not wait |
| a peer has 8 open misses at a machine's ranges, or f peers have spoken and the stripe is stuck | so no job waits on a range |
| a peer has split it, or speaks of one of its tasks | Every answer to a request for lost messages lists the split ranges |

To bound memory, a site votes singly only on the next 700,000 tasks, shared among the stripes.

- **A guess at a range is a guess at each of its machines and tasks.** It is one of each machine's 32 unanswered pledges, and takes the place of the peer's fourth vote on each task. No peer's vote on a range is tested.
- **A standby learns only the results of ranges.** It learns those of the tasks by computing the range. If its result differs, it splits the range, and the sites that have the tasks' results vote for and reveal them.
  One site's word is enough, since they must hash to the agreed result. If nobody answers and the stripe is stuck, it runs the range's open tasks again.
- **A statement travels with the digests of the rounds**, which a standby cannot work out. It takes those that complete a result which f+1 sites have signed for. A site signs only when it knows every task's result.

A site pledges a range once it could pledge each task, and votes on it only if f peers confirm it or it is agreed.
