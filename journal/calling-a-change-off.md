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

A client of level 9 asks nothing, so sites sign for none of its files once level 10 is in force. Refusing only while a plan is bound would leave a leaver that lags and has not heard of the plan.
What remains is one delivery that lasts from before the level rises until a plan is confirmed, at a site that has heard of neither. [A later entry](clients-across-an-upgrade.md) mends that.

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
For the same reason a refill carries nothing into a folder that has other files. One that is empty between two nights cannot be told from a lost one; but the old files come from a site that still has them, and `adopt` binds only what 2f+1 sites have alike.
The site looks at the name just before it renames the synced file. A writer that takes the same name within that moment loses, since no store but HDFS has a rename that refuses.

## What is proven

| By | What |
|---|---|
| [Spin](../testing/model/README.md) | `plan.pml` for the file and the operators' words, and `handover.pml` with plans that are called off. Ten more planted bugs are caught |
| `ChangingRunTest` | Whole sites with drawn changes, withdrawals, rival jobs, a bank, lost disks and a liar |
| `HandoverChaosTest` | The register alone. In a third of its seeds the operators now withdraw and approve again |
| Processes, by the guide | Four sites from `site found`, with a bank. With a plan bound and a site that stays down, a delivery waited, and was acknowledged once the plan was called off. The dead site was then replaced, and one refill carried an adopted dataset and a night |

Two bugs that were planted in the core each failed the eight seeds that CI runs: a count from before the announcement failed two, and a plan that is shown only once it is confirmed failed four.

## The check from outside

`lab check --seed 1 --clients 1 --upgrade-from`, with the last build of level 9, took 1,886 s on three cores of a busy host. The level rose to 10, and nine changes followed. The liars told 114 lies.
It had 69 jobs, 418 calls, 112 downloads and 77 sealed files. No answer was wrong and nothing was lost: `CHANGED`, `OUTLIVED` and `UPGRADED` held.

**`COMPLETES` and `SAVED` were broken.** Four `put`s and two `get`s exited with 4 when an epoch began. All sites start anew then, which took one of them 9 to 17 s until it listened, and 6 to 18 s more to catch up. A client gives up after 15 s.

| Option | Verdict |
|---|---|
| Count that time as beyond f | It is, by the letter. But the check would then miss what users see, so it stays as strict |
| Wait longer in any case | Every command against a federation that is down would take that long to say so |
| Start over while a site says that it is catching up | Built, for a federation that has changed its sites. Four of the six had such an answer. |
| Start the sites one after another, so that some always answer | It would cover the other two, in which no site listened. Not built |

On the way, three more faults showed. A job that preferred the leaver was refused once it had waited for the change. A refill right after a site's start gave up on its engine after 4 s. And a newcomer's advice on an adopted dataset did not name the refill.

A second run, with seed 2, took 946 s on eight shared cores: 102 jobs and 500 calls. No call went unanswered, though the faster host may be why. Every verdict that it tests held but one:

- **`COMPLETES`: two settlements failed during the upgrade.** The check's client is of the new release, and that release's settlement had by then come to use `Partitioner.Seeded`, which two sites of level 9 lacked. They agreed on the exception, so the jobs failed, and their IDs are spent.
  The guide says to upgrade the clients last, so the check breaks its order: its clients should be the former release's until the level has risen. And nothing tells a client that its jar needs a newer API than the sites have. A mend would name the API's level in the job, and refuse it until that is in force.
- The last change waited, rightly, for a site that lacked two datasets. We refilled it by hand, as `quorate sites` said. The check now does that itself, which no run has tried yet.

`ChangingRunTest` passed seeds 0 to 199, with 1,944 changes, 369 call-offs and 5,611 acknowledged files.

## Not done

- An acknowledgement still verifies only with a file in which 2f+1 of its signers are sites.
- Only the author of this change has followed the guide, and the Java client does not start over by itself while sites catch up.
