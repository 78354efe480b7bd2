# Ended jobs on disk

A coordinator's heap grew with every job ([the histogram](queue-and-housekeeping.md#what-grows)). Figures are from single runs on a shared
32-core machine whose load was 100 to 165.

## How a pure core reads

| Way | Verdict |
|---|---|
| Each read is a command, and its answer an event | Not built. Judging a proposal, answering a peer and every step of custody would be cut in two, with new states between the halves |
| Forget old jobs | Frees their IDs, and leaves their output unscrubbed |
| **The core is handed a lookup in its own journal** | Chosen. It is as deterministic as a field, and the simulation backs it with its disk |

The lookup (`Archive`) must see the core's own writes before they are synced. It keeps those of this turn and the last, since the shell syncs one turn before it takes
the next. A crash loses them together with the core. It has no cache besides SQLite's, so every seed and every test reads from the disk. The price is that a slow
read holds the core thread, as a slow sync already does, and that an entry which rots is found while the site runs, and stops it.

The decided *names* stay in memory, at about 110 bytes each. Whether an ID is bound then never depends on a read: a decision that is missing from the disk
stops the site, and does not pass for a free name. Catch-up's listing and fingerprint needed no change.

The history of jobs now has no state at all, and the console keeps counts and open jobs. A client's `list` is read in pages, or each such call would have
loaded the whole register.

## Custody

A stored output is a live thing, with timers, audits and what peers have said. Rebuilding it from the receipt, as a start does, would forget that a signer has
lost its copy; saving all that would put a sync behind every announcement. So a job that has nothing under way *rests*: what cannot be read again is packed into
some tens of bytes, and it keeps its timer for scrubs. Whatever needs it wakes it. A job that is being restored or audited does not rest, so that code did not change.

Three things could wake every job at once, and each is paced: the start, which ends each job before it reads the next; a peer that goes, at 64 jobs a turn; and a
peer's announcements, at 1,024 a message, the rest being left unacknowledged. The rations that limit what a liar can draw moved out of the job, or making a job rest would have refilled them.

## Figures

`EnduranceIT`, 1,000 jobs in a row on real processes, the largest of four coordinators after a full collection:

| | At 100 jobs | At 1,000 | For each job |
|---|---|---|---|
| Before (`b5db5bb`) | 24.95 MB | 35.28 MB | 11.5 KB |
| After (`c0faefa`) | 24.00 MB | 24.76 MB | 0.85 KB |

A second run, on a quieter machine, gave 0.87 to 0.98 KB.

The first run after the change showed a saw: 4 KB a job, and a fall after every fourth reading. I looked for a leak with a time limit. But a JVM compacts fully only at
every fourth full collection, and counts the gaps as arrays until then. The test now takes the least of four readings, and allows 1.5 KB a job where it allowed 16.

What is left, by the classes' sizes: two names, 220 bytes; the schedule of scrubs and its timer, 170; the entry with its ID and packed state, 200; and 150 to 220 for the
announcement of the third copy. A ring of scrubs without timers, and announcements made anew from the packed state, would halve it. Both change rules, for some 40 MB in 100,000 jobs.

To see a start, four sites were run in one JVM on real journals with 100,000 made-up jobs (264 MB each), and a store that answered at once:

| | Until caught up | Heap for each job, at each site |
|---|---|---|
| Before | 55, 56, 89 and 90 s | 9.7 KB |
| After | 9.4, 10.1, 10.6 and 18.4 s | 1.1 KB, and 1.2 at most while all were scrubbed and announced |

The heap was read every 20 s by a full collection, which slowed the first row more. With 10,000 jobs the start took 3.4 to 6.2 s. So it still grows with the jobs,
and most of it is one turn of the core, in which the site sends no heartbeat.

## Can the tests fail?

| Planted | 400 seeds with `--full` | `ManyJobsScenarioTest` |
|---|---|---|
| The archive does not see unsynced writes | All fail | |
| A job rests while it is being restored | One fails | |
| A job wakes without what its peers said | **None fails** | Fails |
| A resting job misses its review | **None fails** | Fails |

The last two were planted together for the scenarios. The seeds miss them, presumably because later scrubs and announcements make up for both before the oracle asks, so each got a scene of its own.

After the change, 44,000 fresh seeds passed, half of them with `--full`.

## A thousand jobs in a row

`EnduranceIT` with `-Dquorate.thorough=true`, on four Spark clusters of two machines. The largest of each kind of process, after a full
collection, at 100 and at 1,000 jobs. The scratch folders held 160 files throughout.

| | Heap, MiB | Threads | Open files | Jobs' class loaders |
|---|---|---|---|---|
| Coordinator | 22.9, 23.6 | 71, 66 | 165, 165 | 0, 0 |
| Driver | 24.3, 24.3 | 63, 61 | 195, 195 | 0, 0 |
| Executor | 23.6, 23.6 | 37, 34 | 191, 191 | 17, 17 |
