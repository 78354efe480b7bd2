# Doubts about the night

A model that tested the night from outside left the first four as leads. The others come from this journal.

| Doubt | Finding |
|---|---|
| A deep `FolderTree` overflows the stack in a task, or in `verify` | No longer: all use the one class, which [keeps its own stack](a-long-name-halted-the-sites.md) |
| After a late file, `refill` cannot make a site a holder | No longer: `Refill` [compares only the bound files](refill-called-a-whole-copy-lacking.md). On a lab, a site that got the night after `adopt`, with a late file, became a holder |
| The nightly script skips `--expect` if the night's name is bound | It does, and that is how a person closes a night without a missing bank. Its `adopt` has the default timeout of a day. `--priority high` is left to the operator, since it takes the role `operate` |
| The audit trail has a `download` for a `get --only` that wrote no file, and an entry for each folder | The entries are true: the site had handed out the folder's proof. A sync for each folder costs only time |
| A job with counters needs f+1 sites that each got every task right | Within f there are that many, and a passing error only runs its task again. `CountersScenarioTest.aWrongReduceAtEverySiteOnlyRunsThoseAgain` and `twoSitesThatEachNeverGetOneReduceRightAreReplaced` commit with errors at four sites, and with lasting ones at two |
| An open job whose code no site has keeps sites restoring | By reading, it does until the job is cancelled. That takes the loss of every copy, which is beyond f now that [no site is ready without the code](an-open-job-lost-its-code.md) |

## An old job with over 83,000 counters

Sites that lack its totals stay restoring, since no message holds them. Only a job from before version 4 of the protocol can have so many.
A signer could answer that it lacks them, but the others would then say `ready`, and the totals would go with the signers' disks. Sending them in pages would mend it, but needs a bound on what a liar may send, and was not built.
`OldCountersScenarioTest.moreOfThemThanOneMessageHoldsCanBeReported` is expected to fail.

## A bank that sends all its lines to one reduce

[Mended since](../one-full-reduce.md), by a seed. The last sentence below was wrong about it.

It can: `SettlementTest.noBankCanSendAllItsLinesToOneReduce` chooses 4,000 payments that all go to the first of eight, and is expected to fail. The result is right, and only later.
A better hash would not help, since a bank finds an identifier for one of 700 partitions in 700 tries. It takes a secret that all sites share, that prepared maps and corrections keep, and that no bank learns from a receipt.

Splitting the full partition's work cannot replace that secret, if digests are to stay as they are. This is arithmetic; nothing was built. A reducer keeps totals from key to key, and a task's digest covers what it emits,
so one reducer must still see every record. Other machines could fetch and sort the slices for it, but all of them would then cross its one link. On [100 workers](../the-exchange-on-many-machines.md) a bank with a tenth of the night
fills a reduce with about 19 GB, and a worker's core takes in some 60 MiB/s: 300 s, on a night whose limit is 127. Several reducers for one partition emit other partial totals, and so need a new compute version, as the secret does.
