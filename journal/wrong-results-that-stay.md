# Wrong results that stay

## The problem

The [known issues](../docs/known-issues.md) had 21 rows in which a wrong result can be certified or data lost. Eight had a proof that no fix is possible.
We went through the other 13, to mend each by design or to prove the same. Four got a proof below, of which one [did not hold](#the-proofs-read-again). Nine could be mended, and were in a later pass.

A proof here shows two cases that the product cannot tell apart, of which a promise needs one to succeed.

## The proofs

**A header that looks like a row.** The guide promises that `--columns` reads a file without a header. Take any file whose first row fits the declared types and is not the declared names.
One user wrote that row as a header, and another as data. Both give the same command and the same bytes, and their right sums differ. So no rule can answer both, and a refusal breaks the promise to the second.
This holds for `#Konto` and for a word above timestamps too. A wider guess only moves files from wrong to refused.

**An unnoticed call of `hadoop`.** The sandbox sees system calls. We traced these pairs with strace. In each, the first script wanted Hadoop and the second is sound.

| Wanted Hadoop | Sound | The only call that either makes for that path |
|---|---|---|
| `PATH=/no/tools; hadoop fs -cat /x` | `test -d /no/tools/hadoop` | `newfstatat(AT_FDCWD, "/no/tools/hadoop", …, 0)`, in dash and in bash |
| `cd own/hadoop && bin/hadoop fs -cat x` | `cd own/hadoop && rm -r cache` | `chdir("own/hadoop")`, in bash |

The first script also prints an error, unless it redirects that. Only the script's text differs, and whether a program would have called `hadoop` cannot be decided from its text. Without a sandbox even less is seen.

**Input that turns unreadable while nothing uses it.** A store tells nobody when a disk rots or an access list changes. Between two looks at a file, a site with a sound copy and one with a lost copy see the same, and the first must count.
So the gap can be shortened, by looking at every file that often, but not closed. [Its cost](bugs/refills-findings-were-not-kept.md#what-remains) rules out the minute that the test asks for.

## The nine that could be mended

| Row | What was built | What lost |
|---|---|---|
| An executor that can read the keys alone | [The probe has the keys' path](bugs/secrets-that-a-job-could-read.md) | The rule that no engine is told that path |
| The console's `after_close` without a manifest | [The state `unknown`](bugs/removed-correction-raised-a-false-alarm.md#what-remains) | Showing `in`, which would hide a late file |
| HDFS without `synconclose`, and files from before it | [A refusal, and a mark in the store](deliveries-that-hdfs-has-synced.md) | The wait of 45 s |
| A `plan` without bubblewrap | [A refusal, and `--trust-jar`](bugs/a-plan-ran-with-its-submitters-rights.md#what-remains) | Having the sites plan |
| A Unix socket that no mount hides | See [the tracer](the-tracer-without-perl.md) | |
| A signed job or dataset never expires | A job that supersedes another is bound *in time* or *late* first, as a removal is. Removals without moments are refused | A second binding before every job and dataset |
| A former decision hits a new dataset or job | A removal names its binding's digest, and no site learns a decision that names another value than it has | A field in every request |
| A repeated job loses its correction | A site compares two jobs as the client does (`Repeats`) | A field in the binding |

**What shaped the last three.** A client of the former release must go on verifying receipts, and rejects a request with a field that it does not know. So neither a job nor a cancellation can get a new field at this level.
A correction uses the moments that requests have already. A removal is in no receipt, and gets the field. Incidental parameters are named in a parameter, and Hadoop jobs and queries had their intent in one already.

**Only corrections expire.** A second binding costs three one-way delays and two syncs, a further 0.3 s beside a silent site, and one more name in every coordinator's memory. That was reckoned, not measured.
A night would pay it twice. Bound late, a plain job or a dataset is still what its client signed, and changes nothing else, so we moved that part to the known issues' second table. It is not mended.

**Removals without moments** are refused only in a federation that began before level 10. In a younger one no client ever signed one, and the simulation's pinned seeds, whose client still does, stay the runs that they were.
The seeds that upgrade their sites now sign with moments once the level has risen.

**A wrong guess.** We hoped to tell a former removal without any new field, by the serial numbers in its precommits, which should be lower than the new binding's. A rebuild from old stores can reuse an era, so they need not be.

**Found on the way.** A site that returned with its journal could also hand its peers a former job's *result*, for the new job of that ID. Outcomes and cancellations always named their specification, so the same check covers them, whichever release bound them.

## What earlier releases signed

**A correction without moments.** One that a client of level 9 signed a second ago, and one that a liar has kept for a year, differ only in the client's own wall clock, on which no promise may rest. That client is served, so the first must be bound.

**A removal without moments** that sites had prevoted before the level rose. A liar may hold its polka, and the value may then have been decided at a site that is away. So the others must support it whenever that polka is shown.

**A decision that names no binding.** Take a genuine removal of `night`, shown to a site that has `night` bound. It may be about that binding, and have been decided while the site was away: then it must count, even if only one store has it.
Or it is about a binding that a rebuild has lost, and comes from a liar, or from a store that lacks that binding's file. The bytes are the same. So it is for a correction, which names only an ID, and for the cancellation of a job with the same specification.
Those two can name their binding at the level after this one, once no served client would reject the field.

**The former decisions themselves** keep their signatures. A receipt from before a rebuild must still verify offline, and looks the same whether or not the rebuild has kept its name. So nothing stops a liar from showing one.
A correct site that returns against the guide does the same, and counts among the f. It could be taught to notice, from digests in its peers' listings, and to refuse to start. That was not built.

**An unnamed incidental parameter.** Two jobs that differ in one parameter are a repeat if their client called it incidental, and different jobs if not. A client of level 9 signs the same bytes either way, and a correction must supersede only the first.

## The proofs, read again

A model that had written none of the twelve proofs read them as a sceptic. Nine hold as they stand.

**Streaming keys: the proof did not hold, and the row is mended.** Under `-k1n -k3,3`, Hadoop's comparator orders three keys in a ring, so no comparator can follow it. But nobody asked for a comparator: a refusal is right too.
A reducer now compares each key with the one before it, by Hadoop's own rule, and fails if Hadoop would swap them (`CheckedOrder`). Where Hadoop has an order, neighbours in order mean that all are. Where it has none, any is as good.
That takes one more comparison a pair, only under a numeric part, and was not timed. It also covers `05` beside `5.0`, which no row had listed.

**Two hold for less than their rows say.**

| Row | What is proven | What could be built |
|---|---|---|
| A site gets back only its journal, within two seconds of a vote | For a snapshot, and for a store that cannot be written | With a sound store, a write there before each vote. It would put that store's latency into every binding twice, to save one of the f |
| A Hadoop driver destroys a local file before it is looked at | That no later look can help | On Linux, a tracer on every call of the driver's. That is what the private root replaced |
