# `prune` removed a dataset that a job had begun to read

## How it showed

A model that tried suspected losses on real processes submitted a job on an old dataset while `prune --remove` worked through its list. The job was bound 20 s before `prune` reached the dataset, which it removed all the same.

## The cause

`prune` listed once, and then sent the same unconditional removals as `dataset rm`.

## The fix

The register has no order between names, so the sites had no way to say which of a job and a removal came first. These designs were weighed, and only the last was built:

| Option | Why not, or why |
|---|---|
| The client looks again before each removal | That narrows the window to a few round trips, and a removal that exited 4 may take effect at any later time |
| Sites refuse the removal if they know of a newer job | A job that arrives just after a quorum has supported the removal is still bound |
| A site supports only whichever of the two it sees first | With two sites on each side, neither is ever decided |
| The same, and `removal/NAME` can be bound to "kept" | The dataset could then never be removed |
| **The same, and each request has a name of its own that is bound to "expired" or "kept"** | Every site can support "kept", so a split ends in a decision, and the next `prune` has a fresh name |

[The register's rules](../../docs/internals/register.md#pruning-a-dataset) have the details, and `ExpiryGuard` the code.

In the first version, a site that had supported the losing job never deleted the dataset's files, since it kept them for a job that might yet be bound. The test of all races found that.

## The test

`ExpiryScenarioTest`. It gives the job first to every subset of four sites, with no fault, with all sites restarted, and with one lost. Exactly one of the two requests must take effect.

## What it costs

A new kind of name in the register, which earlier releases cannot read, and two decisions for each pruned dataset where there was one. A job on that dataset waits for the first of them.
A site that is behind or lies can have an unused dataset kept until the next `prune`. A job that loses the race after it was sent exits 4, and 2 when it is repeated.

A site's journal keeps only its latest values for an open name. If two different jobs compete for one ID and the site restarts, it may forget that it supported the other, and then counts among the f for this rule.
