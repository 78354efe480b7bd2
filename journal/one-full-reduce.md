# A bank that fills one reduce

Date: 2027-01-10
Status: Stands. It supersedes [an earlier doubt](bugs/doubts-about-the-night.md#a-bank-that-sends-all-its-lines-to-one-reduce).
Problem: A bank can invert the settlement's hash, and send all its lines to one reduce. By arithmetic a bank with a tenth of the night then costs 100 workers 300 s, on a night whose limit is 127.
Options: Split the full partition's work; cut partitions by a sample; seed the partitioner.
Result: A seed, which travels as a parameter. No message changes, and no digest of any job that was possible before.

| Option | Verdict |
|---|---|
| Many cores or machines for one partition | The earlier finding holds: a reducer keeps totals from key to key, so one must see every record, through one link |
| Ranges from a sample | A prepared night's layout is fixed before most files have come |
| The manifest's digest as the seed | Right for an unprepared night. Each new file would void all prepared maps |
| A seed in a new field of the specification | Every verifier of receipts must learn it, and it needs a level of the wire |
| A seed that follows from the client's key | Cron and an operator with two keys would not share maps, and one receipt would give it away for good |
| **A parameter that is part of the layout** | Chosen. It follows from the manifest, or the first `prepare` draws it, and the sites remember it as they do the stripes' starts |

**The wrong claim** was that a secret needs a new compute version. The partitioner is in the job's jar, and the seed among its parameters, so both are in the specification already. The runtime computes what it always did.
A site's view shortens a layout's parameters to one digest, and now leaves the seed beside it. No bank's role may read a view.

The partition is the top of the sum of the key's four words, each times an odd factor from the seed. Seeding only the first word would not do, since a bank can make that word the same in all its lines.
Seeding the scramble would keep the first word uneven, and so the sort quick, but has no proof, where sums of products are a known family.

Jobs of under 100 partitions get no seed. A full reduce costs them seconds, and without a seed equal files keep equal maps in any dataset.

## On one host

`testing/bench/bad-nights banks`, once each on 32 quiet cores, with 20 GiB and a bank that has a fifth. It also gives all its keys one first word.

| Seconds of the job | Plain bank | Aimed |
|---|---|---|
| The release | 17.3 | 25.1 |
| `237f19e4` | 14.1 | 25.9 |
| `237f19e4`, prepared | 2.5 | 7.9 |

**So on one host the seed gained nothing**, and the night from files is 1.66 times the plain one, for a goal of 1.5. That the lines are spread is shown only by `SettlementTest`. The likely cause is that keys which begin alike defeat the sort
and the slices, which was not profiled. Seeding the scramble as well would mend that, and is the next step. That cost is shared by all machines, where the full reduce's fell on one; no run at full size has shown either.

## What remains

- A receipt shows the seed, and a correction keeps it in order to reuse the maps. So a bank can aim a correction. Another `--partitions` gives that a new seed, and a whole scan.
- So can it aim a later night that is prepared under the same folder while the sites still keep the layout.
- Three mends for these two were weighed, and none was built. `KeptLayoutsTest` has the open case.

  | Mend | What stands in the way |
  |---|---|
  | A new seed whenever the new files could fill a reduce | At the target's size a reduce takes 25 s of the night's 349. So any correction of over 0.2% of the input would lose all kept maps, and honest ones would take a whole night's time |
  | The sites forget a layout once its job has ended | A correction then has no maps to reuse, and nothing tells `prepare` for a correction from `prepare` for the next night |
  | The receipt shows only the seed's digest, and the seed travels as a shipped file | This would mend the kind. But the runtime must then hand the job a parameter that is not in its specification, which needs a compute version, and an audit must fetch the file |

- A bank can still put all its lines into one netting set, and so into one stripe. That is a quarter-end.
