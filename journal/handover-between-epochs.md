# The handover between epochs

## The problem

A consortium changes providers, and a fifth site used to void every old receipt. Each name is its own consensus, so there is no position in a log at which the members could change.
[The rules as built](../docs/internals/epochs.md) are in the manual. Three designs were tried.

## First: carry the locks

A site that learns of the next epoch votes on nothing else, and signs its decided names and its locks. A quorum's statements make the handover, and each open name's highest polka carries over as a lock.
Spin broke this twice:

- A quorum can have precommitted a value that no signer knows to be decided. It is then only a lock, and not listed, so the new file rejects a genuine receipt.
- A site states that it has no lock, loses its disk, and votes again, because its peers have not yet learned that the epoch is bound.

## Second: bind the highest polka

The handover binds each open name's highest polka outright, and a wiped site abstains while it sees the epoch's name open. That held in Spin, in up to 19 million states. The model is in commit fabc0131.

It was not built. A name that the handover binds has no quorum's precommits, so receipts would need a second kind of proof. Statements would carry values of up to 2 MiB, and lists that differ and must be merged, in pages.
And a job could be bound in one epoch and run in the next, with an order of sites that no longer exist, and votes and statements of both.

## Third, as built: let everything end, and try again if it has not

A site signs only when it holds no polka and no job is open. Then all correct signers have the *same* list, so a statement is one digest, and the handover has a constant size. Nothing that is open crosses.

Its price is progress. One site may learn of a hidden polka after the others have frozen, and with a silent liar neither that name nor the handover then has a quorum.
The frozen sites cannot just thaw, since the liar could complete their statements later. So the attempt is a name, which is bound either to the handover or to "put off". Expiries work the same way.

| Option | Why not |
|---|---|
| Freeze at the precommit, so that a wiped site is sure to hear of it | A site that has taken a lock since the polka can precommit nothing, and those that are locked on the handover cannot put it off |
| Bind the plan first, and make the copies afterwards | A plan whose copies cannot be made would need a way to cancel it. Now nothing is bound or held up before a quorum is ready |
| Ask for 2f+1 copies of each dataset in the handover too | At four sites a liar could deny its copy, and stop all jobs for good |
| Sign the epoch in every signature | Each change would void all banks' acknowledgements, even one that only adds a site. Only votes sign it |
| Start the core anew inside the process | Every thread of the shell would need an orderly end. An exit is the path that all crash tests already take |

## What is proven

| By | What |
|---|---|
| [Spin](../testing/model/README.md) | No second value, and every decision listed, for five sites, a liar, two attempts, lost disks and a leaked key. Eight planted bugs are caught |
| `HandoverChaosTest` | The real register, one to seven sites, up to seven changes in a row, with twins, forged votes and handovers, crashes, late followers, and lost disks that come back with an older file |
| `HandoverTest` | Three interleavings that 150 seeds of that did not find when their bugs were planted. A statement beside a lock, and votes after a statement, each failed 6 of the 150 |
| `ChangeOfSitesScenarioTest`, `ChangeOfSitesIT` | Whole sites: copies before a site leaves or f rises, open and waiting jobs, a rebuild afterwards, and four sites to seven to four others |

## Wrong guesses

- *A site that has caught up in an epoch may enter the next as a sound one.* It may have voted in the next already, lost its disk and its newer file, and caught up from the departed site, a liar and one that lagged. No model had this. It now enters as a lost one.
- *That costs nothing.* The site called itself ready in between, so another was wiped, and two lost sites of four waited for each other: 3 of 2,000 seeds. It is now not ready until the attempt is settled.
- *An empty journal needs no change of epoch.* It has its peers' marks before it has an entry of its own.
- *A receipt's holders can be asked for the output.* `get` refused a job whose holders had left. Only the run on processes found that.

## Not done

[Calling a change off](calling-a-change-off.md) has what came later.

- No test changes the sites of Spark clusters or HDFS stores, or does so after an upgrade. One run by hand did both: after the first real upgrade, a site on HDFS replaced one on Spark workers, in 41 s. No new operator has followed the guide.
- An acknowledgement is not listed by a handover, so after enough of its signers have left it verifies only with the file of its time.
- A coordinator that was started by hand must be started again by hand.
- Every client reads the whole list of each ended epoch at its start. A tree of digests, with a proof in each receipt, would make the file small, but old receipts lack that proof.
