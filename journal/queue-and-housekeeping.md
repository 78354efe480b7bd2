# The queue, and deleting things

The rules are in [docs/datasets.md](../docs/guide/datasets.md).

## A queue without an order

Nothing bounded the jobs that ran at once. The obvious bound, "each site runs its first K", deadlocks: the register binds each name on
its own, so site a can run x and hold y while site b does the opposite, and neither gets a second vote. And a site that holds a job back
looks exactly like one that trickles, so its standby would take over.

These were weighed on paper, and only the last was built:

| Way | Trouble |
|---|---|
| Refuse beyond K, and queue nothing | Bursts fail, and every client needs its own queue |
| Bind a ticket with each job, and run the K lowest | A change to what is signed. Sites still learn of tickets at different times, and disagree on which jobs are stalled |
| Queue inside the engine | The coordinator's timers run during the wait |
| Begin one's own oldest when there is room, and any job that a peer has begun | The bound is not exact, and a liar can lift it |

With the last, all correct sites run the union of their choices, so there is nothing to deadlock on. A job's clocks start when it
begins, which is within a heartbeat at all sites, so the voting code knows nothing of the queue. It needs no new message either: heartbeats
name the jobs that a site runs. A liar that claims them all brings back the old behaviour, up to the queue's length.

A nondeterministic job stalls for ever, and K of them would stop the federation. So stalled jobs do not count, except while a quorum is
missing: then every job is stalled, and the whole queue would pour out.

"Full" is only an answer to a client. Sites must judge a proposal alike and they count differently, so it cannot be part of judging. That is
also why it exits 4 and not 2: one site with room may have taken the offer, and the client cannot know that nothing changed.

On a lab with 80 ms links, on a machine whose load was about 60, one run each:

| | Median | 99th percentile | Takeovers |
|---|---|---|---|
| 400 tiny jobs, 16 at once, default limits | 0.65 s | 2.4 s | 0 |
| 128 tiny jobs, 64 at once, `jobs.running = 2` | 8.8 s | 11.9 s | 0 |

## Removing output

Custody exists to bring lost output back, so deleting it at each site would only set the others restoring. The removal is a name in the
register, `output-removal/ID`, whose evidence is a client's signature. A site that was away learns it as it learns any decision.

Expiry by age was left out. The register has no agreed time, and a site with a wrong clock would delete what the others then restore, or
all of them would after one bad time server.

## Leftovers

Code and uploads arrive before the binding that needs them, so "no decision names it" is not enough. The worst case: a client is told
that a jar from last month is still there, the site deletes it, and the job is bound with its code nowhere. So a leftover goes only when
every look for a day has found it unneeded and no client or peer has asked about it in that day, by the coordinator's own clock. A site does not look while
the register is deciding anything.

Rereading the first version showed a hole. A site that signs for an upload and is then cut off for a day never hears of the binding, and would have
deleted a copy that it had promised. It now looks only after a whole period in touch with a quorum.

The count was at first kept in memory, so a coordinator that was restarted every day never deleted anything. Each look now saves the
ages in the store. A restart can still lose a client's question since the last look, so it inherits at most three quarters of the day.
The files' own dates would have needed no saving, but say when a jar was written, and not when it was last asked for.

### A name that never closes

Revoking a client stopped all this, if one or two sites had taken its request and the others met it only under the new file. The takers kept the value from their journals
without judging it again, so they were deciding for ever. `RevocationTest` failed for both numbers before the repair.

| Way | Verdict |
|---|---|
| Erase the instance | A site would forget its votes, and could sign others for the same round |
| Let a prevote stand for validity | One liar could then bind a revoked client's request |
| Bind the name to "withdrawn" | A new kind of decision, and a revoked client's last act would be to spoil names |
| **Judge the saved value again at the start, and wait only for names with a valid value or a polka** | Built; the others were only argued. The votes stay, and so does the trickle of their repeats |

## What grows

A thousand jobs in a row were expected to show leaking class loaders or scratch files, and showed none. The coordinator grew by
8 KB a job in one run, and by 10 KB in a later one, with the console. A histogram over 400 jobs (7.7 KB each) has no single culprit: 2.8 KB are byte arrays, and the rest is spread over strings, maps, timers and
sets. Making it flat means keeping ended jobs on disk and reading them back for lookups, catch-up and scrubbing, in a core that reads no disk.
At one job a minute 1 GB lasts about ten weeks, and at the nightly job's rate for ever. It was left, and the documents say so.

A second histogram, over 150 jobs, gave for each job 3.4 KB of byte arrays, 1.9 KB of strings and plain arrays, 1.5 KB of maps, and then
dozens of classes of under 0.6 KB. Four owners hold them, and moving any one to disk leaves the line sloping:

| Owner | Keeps | Flat would take |
|---|---|---|
| `DecisionLog` | Two signed decisions | Lookups and catch-up's listing from the journal, and a saved fingerprint |
| `StoredOutput` and its helpers | Who holds each part, and six timers | Loading an output for a scrub or an announcement, and saving what peers announced |
| `History` | The last view and chart | Reads from the journal |
| `Chronicle` | The console's summaries | Paged queries |

The first two decide things, and each read would become a step that the simulation has to interleave with crashes. That assumption was wrong, and the growth
was [later cut to under a tenth](ended-jobs-on-disk.md).
