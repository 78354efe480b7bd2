# Announcing a change of the sites, and calling it off

## The problems

[The handover](handover-between-epochs.md) left three.

- A sealed file could be lost. Sites counted their files before they approved, and a bank needs no decision of the register. So the leaver, a liar and one correct site could acknowledge a file after the count, and the next epoch had one site's word on it.
- A bound plan could be paused, but no other could follow. A provider that held it up could not be removed.
- A refill carried no adopted file, so a newcomer's operator had to get those from the banks.

## A file that is acknowledged during a change

| Option | Why not |
|---|---|
| The leaver signs nothing once it has approved | Its operator need not approve, and it may be the liar |
| No site signs once it has approved | With seven sites and f = 1, a quorum of five and three signers share only the liar. And an approval outlives its withdrawal |
| After a change, one site's word keeps a file | A liar could then keep all sites unready for good, with a seal that it never sends |
| The client hands the acknowledgement back, as proof for the next epoch | A further write for each file at each site, and from f = 0 to 1 it leaves no copy |
| Count again before each closing | A liar that denies a file would then hold up all jobs, and not just the change |
| **Bind the plan twice, and let the client ask n-f sites about it** | Built. It costs a change one more decision, and a delivery one round trip for all its files, beside the wait for the slower sites |

The first binding announces the plan, and holds up nothing. The sites then count again, and the second confirms it. [The manual](../docs/internals/epochs.md#the-plan) has the argument.

The first sketch kept the old rule, by which only a site that lacks a file objects. But just one correct site is sure to count after the delivery, and it may be a holder. `plan.pml` has that as a planted bug.
The price: where just 2f+1 sites stay, a delivery during the change needs them all. No rule can avoid that, since with one fewer the liar may be among them.

## Giving way

A put-off could have carried another plan. But a site would then prepare its copies for two plans at once, and a liar could switch between them with old approvals.
So an approval now names its attempt, and the one other value is *no plan*. A site whose operator wants anything but the bound plan signs for that, and the next plan starts from the beginning.

That made the pause needless, and it is gone. It took all but f sites, and up to 11 minutes; a call-off takes a quorum, which is never more, and one decision.
It also ends the rule for deliveries, which a paused plan would have kept in force for good.

Two rules had to follow. A site that had lost its disk stayed frozen until the next put-off, and after a call-off there is none; now it is frozen only through attempts by which a plan can be confirmed.
And a site that has just started has not heard its operator, so it signs nothing until then.

## Adopted files

A refill now carries them through the client, as it does uploads. The folder belongs to whoever delivers into it, so a site takes only a file of whose name it has nothing.
It takes the role `operate`, and a dataset that is not removed: otherwise any client could put last week's file back into a folder that is about to be adopted again.
The site looks at the name just before it renames the synced file. A writer that takes the same name within that moment loses, since no store but HDFS has a rename that refuses.

## What is proven

| By | What |
|---|---|
| [Spin](../testing/model/README.md) | `plan.pml` for the file and the operators' words, and `handover.pml` with plans that are called off. Ten more planted bugs are caught |
| `ChangingRunTest` | Whole sites with drawn changes, withdrawals, rival jobs, a bank, lost disks and a liar |
| `HandoverChaosTest` | The register alone. In a third of its seeds the operators now withdraw and approve again |
