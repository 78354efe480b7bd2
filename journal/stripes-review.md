# Three ways to stop a job with at most f liars

Date: 2027-01-05
Status: Stands.
Problem: Since [takeover-rules](takeover-rules.md) and [stripes](stripes.md), completion rests on claims of a finished run and on certificates that are handed on. Thousands of seeds had found no fault in them.
Options: Bring back a timer that needs no claim; or find each case in which a correct site's word never comes, and mend that.
Result: The second. Three attacks stopped a job for good, one made it slow, and one filled the heap. Each now has a test, and new seeds falsify the claims.

| Attack | Why it worked | What changed |
|---|---|---|
| A lying proposer makes a correct site without the input its partner, and never claims a run | The second standby waits for two claims, and a site that cannot run made none | Saying that one cannot compute counts as a claim |
| With f = 2, two liars vouch for the last round only | The first standby then needs no task of the last round, so it never said that it had run | It says so after the last round that it needs |
| A liar sends so much that the proof of its votes is not kept, and hides from the last standby of each stripe | A certificate was taken only by a site that had seen every task agreed. With the default six stripes, each correct site lacked another one | A certificate carries its result, and is judged by itself |
| Two liars own the same stripe, and never claim a run | The first standby's run was timed from the start of the job, and the second waited twice that: 7.7 runs in all | A standby's run is timed from its takeover: 3.8 runs |
| A liar votes four times against every agreed task | Only unanimous ballots were freed, so a task took 1,216 bytes where the limit on a job assumes about 250 | Votes against are kept for 256 tasks and a sixteenth of the rest. A site's proofs take 96 MiB at most |

We first wrote the third attack against the liar's partners, and it failed: a partner that has not seen its tasks agreed signs nothing, so the standbys take over.
It works only for one of the four places in the binding's order, where the three last standbys differ.

The seeds missed all five because their liars run the real core, which claims its run honestly, and send too little to use up a budget.

## What remains

- In the target-shaped setting at quarter-end, a site that hangs or returns garbage can cost 2.6 runs: one standby begins two stripes apart, and scans twice.
- A liar's votes on tasks that this site has run, and that are not yet agreed, are bounded for each task and not by a budget.
