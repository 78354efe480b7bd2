# Files that stop a night

## The problem

Settlement counted the lines that it rejected, and said no more. A bank that saved its file with quotes, semicolons, upper case, another date
or CR line ends lost every payment, and the night was certified with `REJECTED,500` as its last line. No vote can see that: every site
rejects the same lines. A misspelt parameter was ignored too.

The rule is in [the guide](../docs/guide/datasets.md#rejected-lines). It needs counts for whole files, but a file is cut into splits, and a
stripe sees only its share of a split's valid lines. There may be hundreds of thousands of files, all of them dirty.

## Where files are judged

None of the losing options was built. Their sizes are arithmetic.

| Option | Why not |
|---|---|
| Each map judges its split | The verdict depends on the split size: 300 bad lines in a row fill a small split of a good file |
| A counter for each file, judged by the client | 500,000 files take 30 MB of counters, and the limit is 256 KiB. The result would be certified before it was judged |
| The coordinators add up tallies that the maps report | It can stop the night before any reduce. But it needs a second checksum scheme like the counters', memory for every file in the process that holds the key, and a new decision in the protocol |
| **The tallies travel through the job's own shuffle** | Chosen. They are voted on like any pair, and none crosses between sites |

The kernel counts a split's lines, since only it sees those of skipped stripes. The last stripe already validated every line, so it gets the
tally. Round one joins each file's tallies, and hands on a `RejectReport`: the totals and the 20 worst files. Reports merge in any order.

The price is that a night stops in the last task of its last stripe, and so costs a whole run. `prepare` is the early warning. Its maps hand their
tallies to the engine, which judges them with the same class, and the client shows what f+1 sites say alike.

## What is said, and who can forge it

An exception's message is outside its digest, because it may hold paths and addresses. So one liar among the f+1 signers could have named an
innocent bank. `InvalidInputException` is a kind of failure whose digest is that of its text. The coordinator computes the digest from the words that reach
it, before it votes, and a statement whose text does not fit its digest is invalid.

A night that commits names files in counters, because those are already voted on, kept with the outcome and shown. They take at most 3,600 bytes,
to fit one of 64 stripes. A report of its own in the outcome would have been easier for scripts to read, and would have changed the receipt.

## Reusing maps under another limit

The limit is a parameter, and kept outputs are found by all parameters. If a job could merely declare that its maps ignore one, a wrong
declaration would give every site the same wrong answer. So a job that judges files is planned without `max.rejected`, and only the reducers
of the judging round can ask for it. Each map reports that it was planned so, and only such outputs serve another limit. My first design reserved the
name for all jobs. That would have broken a user's job with such a parameter, and the recomputing of its stored output.

## Reasons

`Rejections` runs only on a rejected line, and has no rules of its own for a field. It puts each field into a valid line and asks the parser, so
the two cannot drift apart.

Core-seconds for a GB, in one map of 128 MiB for three of six stripes with the last. Old and new ran alternately on a busy machine, and each figure is the best of 25 maps:

| Night | Before | After |
|---|---|---|
| Ordinary | 0.95, 0.93, 0.97 | 0.94, 0.99, 1.01 |
| Dirty | 1.04, 1.12, 0.88 | 1.33, 1.37, 1.34 |

A valid line costs one more addition, which these runs cannot tell from noise. A rejected line costs about a microsecond, at the last stripe's sites.

## What I had missed

- The engine searches a failure's text for the words of a full disk. A refusal quotes a bank's line, so a line with those words would have
  stalled the night and blamed the machines.
- A file without a valid line gives no stripe keys. `prepare` would have only hashed it, or, above 1 MiB, put the whole night into one stripe. It now judges such
  files with maps that it does not keep.
- The limit that the refusal advises must cover every file. A large file that passes by default can have more bad lines than the one that stopped the night.
- A tiny dirty night of the generator can have a file whose only line is bad. Such a file now gets a retransmission.
