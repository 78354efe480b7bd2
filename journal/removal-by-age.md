# Whose clock says that a result is old?

Decisions hold no time, since the protocol reads no wall clock. A retention period needs one.

| Option | Why not, or why |
|---|---|
| Sites delete by their own clocks | One wrong clock loses a copy, and two lose the result |
| The client signs a time into its request | Jobs of release 0.1.0 have none, and a job's end would still have none |
| **The client asks each site when it learned of the decision, and takes the (f+1)th earliest** | A correct site had the decision by then, so nothing seems older than it is. The removals are the ordinary signed ones |

A site that has lost its journal dates all from its catch-up, so after three new disks of four, old things seem young, and are kept longer.

A dataset's age counts from its last use, or a table of accounts that every night reads would go after 90 days. `prune` only lists until it is given `--remove`,
since `90m` for three months would remove nearly everything.
