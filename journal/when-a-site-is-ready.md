# When a site is ready

The rule is in [docs/storage.md](../docs/internals/storage.md).

## The problem

"Ready" used to mean that the register had caught up and the engine had a machine. The documents told operators to read
`quorate sites` as well before replacing the next disk, and the test that wipes all four sites in turn looked into the stores
itself. Anyone who took the word at its face value could wipe the second holder of a part before the first one's copy had
been replaced, and lose acknowledged output.

## What a site waits for

| Option | Why not, or why |
|---|---|
| Hold back catching up until the output is restored | The site could not vote meanwhile, so one more crash would stop the federation for as long as a recomputation takes |
| Wait until the site's own list of short outputs is empty | That list starts from the receipts. Once both signers have been wiped, a third site holds a copy that no receipt names. Wiped in its turn, it sees two signers and calls itself ready before their announcements arrive |
| Wait until it holds again what it signed for | It has lost its input too, so this would make every wipe a copy beyond the traffic bound |
| **Answer for every part that it lacks, and count only copies that peers confirm after its start** | Chosen. It costs each peer one announcement per job, once |

A mere restart should not hang on a peer that is down, and a wiped site should not trust one. One journal entry, written
when a site has first made up for everything, tells the two apart, also across a restart in the middle.

A liar can claim a copy of a part that nobody has, which no site can refute. So the wait ends after three scrub periods
without progress, one more than a liar can delay a rescue, and the site says what it gave up on.

## Making it quick

Reading the code with hundreds of jobs and one wipe after another in mind turned up three delays. They were mended together and not measured singly.

- News about a job was acted on ever more slowly, up to 64 s, to stop a liar from stirring up traffic. Honest wipes in a row
  looked the same. Each peer now has eight prompt turns in 32 s before it is slowed, and cannot use up another's.
- A site without input asked for parts that it knew to be beyond the budget, and said that it was restoring while it did. A holder
  sends only 512 refusals in 32 s, and each request after that waits 12 s for nothing. Now the site holds back for a minute, unless a rescue is due.
- Eight parts were fetched at a time, a round trip each. Now 32 are.

Simulated seconds from start to ready, for eight wipes in a row with no input refilled. Each job has two parts, and tasks take 10 ms.

| Jobs | Part | First two wipes | The others |
|---|---|---|---|
| 1 | 1 KB | 1.5, 1.6 | 0.5 to 1.4 |
| 1 | 2 MB | 1.5, 1.6 (recomputed) | 1.0 to 1.9 (rescued) |
| 200 | 1 KB | 2.2, 1.5 | 1.5 to 2.0 |
| 200 | 2 MB | 5.7, 9.2 (recomputed) | 16 to 21 (rescued) |

In the lab, on a busy host with Spark clusters, five wipes in a row over 205 jobs (half of them too large to copy within the budget)
took 10, 12, 7, 9 and 7 s each until the site was ready, of which 4 to 5 s were its start. No job had fewer than two holders at any of those moments.
