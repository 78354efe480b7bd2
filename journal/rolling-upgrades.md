# Rolling upgrades

## The problem

One number covered the messages, the rules and the bytes under a digest, and a site refused any other. With two of four sites upgraded no client could submit, and the journal's format, raised at the first start, left no way back.
Two landed builds with different messages both called themselves 8, since nothing failed when a message changed. [The rules as built](../docs/internals/releases.md) are in the manual.

## What raises the level

| Option | Why not |
|---|---|
| Each link negotiates its own version | Statements and decisions are passed on to third sites and to clients, so a link's version says nothing about who will read them |
| It rises once a quorum advertises it | The third upgrade would cut off the fourth site, and nobody could go back though not all had moved |
| It rises once all advertise it | One dead or hostile site holds it down for ever |
| A site supports `level/N` by its own judgement, without signed approvals | A liar that tells only some sites that it has moved leaves a name open that can never be bound. An open name holds up deletions, and a wiped site doubts it |
| **Signed approvals of a quorum. A site approves when all have moved, or when its operator says so** | Chosen. The evidence is the same at every site, and an ordinary upgrade needs no further step |

An approval cannot be taken back, since a liar can keep it. So the former release refuses to start on a journal that has one.

A new federation begins at its release's newest level, by a line in its file. Rolling up at the first start would have needed no new line, but would leave a federation with one site down at the old level, and put a name into every new register.
The price: the release before cannot read that file, so it cannot be a client or a site of that federation.

## How a field gets its level

An option on each field, such as `[(since) = 10]`, was the first idea. Whoever forgets it ships the field at the old level, which is the very bug. So a sealed level is a list of its fields, and whatever the list lacks is new.
The same list fails the test, and feeds the invariant at run time. That check walks a message by reflection, but only while a new level is pending. Its cost then was not measured.
At level 9 no message carries a notice and no binding a version, so traffic and receipts have the bytes that they had. From level 10 on a message has 4 bytes more.

## Wrong guesses

- *A site that is behind will notice, since it drops messages with unknown fields.* The transport discards those fields before the check, so it would have read a message of the new level as one of the old. Each message now names its level.
  Requests had the same hole, and are now refused.
- *The level's decision comes first.* A liar can show a site only a later job. A release that lacks that job's rules could compute it wrongly, and with the liar make f+1. So any decision that needs a level counts as proof of it.
- *Checking sent messages is enough.* A liar of the new release can sign a statement with a new field. New sites would put it into an outcome that old sites and clients reject. The verifier now refuses it, except where stored decisions are compared in a rebuild.

## The repeat of a query or a Hadoop job

Their identity had the adapter's jar, the plan and Hadoop's libraries. Ignoring the jar is not enough: a release may plan otherwise, and a query's planning runs a job for each table's schema, which fails once the dataset is removed.
Such a job now carries a digest of what its user asked for, and a client takes its own job with that digest as the same. Jobs of protocol 8 lack it, and repeat only if all but the jar is equal.
Another client with another build still exits 3, since nothing shows it that the jar is no imitation.

## The first real upgrade

Four sites rolled from commit fabc0131 to level 10, one on HDFS and two on Spark workers, each with two jobs open, from a client of each release. All eight committed with one digest for each input, and no command failed.
But every site ended up trusted less by a peer. A site could be pardoned when it comes back with another release, but a liar can claim that at will. So demerits for absence end when the level rises. An upgrade within one level leaves them for five jobs.

## Not done

No release has two compute versions yet, so the engine is not told a job's. `UpgradeIT`'s second build has another version number, but computes alike.
`lab check` has no upgrade among its faults.
