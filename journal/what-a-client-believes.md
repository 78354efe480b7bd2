# What a client believes

The sites protect a result from each other, but the last step is a client asking them what happened. A client that takes
one site's word undoes the whole vote. A client that waits for every site makes one dark site cost every command its
timeout. So each thing that a command prints has its own threshold, the lowest that is still sound.

| The client says | When | Why no fewer, and no more |
|---|---|---|
| accepted, conflict, committed, failed, cancelled | any one site shows q signatures, for the name that was asked | The proof does not depend on who carries it, so the fastest site wins |
| a result | the same, and the evidence inside holds too | The q signatures imply the evidence. Checking it costs f+1 more signatures, and guards against a bug in the register |
| no such name | n-f sites know of none, twice; the second time they hold the question for 300 ms | Absence has no proof. More than n-f may never answer |
| refused | f+1 sites refuse, and no proof turns up within a grace | One of them is correct. With `--via`, one site's refusal is therefore exit 4, not 2 |
| stalled | f+1 sites say so, or fewer than q answer | Otherwise one liar could alarm an operator into cancelling a healthy job |
| progress, disputes | the highest figure that f+1 sites reach | A correct site claims at least as much |
| counters | f+1 sites give the same totals | They are results, though not in the receipt |
| attempts, traffic | each site's word on itself | Nobody else knows. These two can be lied about, and the documents say so |
| anything else | exit 4 | It is always safe to repeat |

"No such name" is the weak one. A decision can exist at one site for the time that its precommits take to reach the
others, and for longer if links are down. The second question covers the first case. Nothing covers the second: the client
can then say "no such job" of a job that is bound. It can never say the opposite, and a resubmission finds the binding.

## The shape of the code

Every call is a `Canvass`: one errand, on one thread for each site, repeated until the site answers or refuses, while the
caller waits for a condition on the replies. Closing it cancels what is left. Streams are where a liar can hurt most, so
each has an end that does not depend on the site: a list must prove a new name with each entry, and a download has a
known length.

A download that is slow is not cut off, since no timeout suits both a 200 Mbit/s link shared eight ways and a holder that
trickles on purpose. The next site is started beside it, and the first verified copy wins. The cost is some wasted
transfer on a link slower than 256 KiB/s for each part.

The first version of `put` waited for as long as 2f+1 sites had answered one ping at the start. On reading it again: two
sites with full disks answer pings, and would have been sent the whole dataset again and again for a day. Now the sites
are pinged throughout, and one that still fails 15 s after its first failure no longer counts. A live site that is merely
last gets 20 s, or as long again as the others took, so that a dataset is normally at all sites. A liar can spend that time.

## Defaults need no manifest

The default split size and partitions are part of a job's identity. They follow from the dataset's total size, which is in
its binding, and not from the manifest, which a site may have lost. The number of maps does need the manifest, but it follows from
the other fields, so a resubmission copies it from the bound job. That is how resubmitting works after `dataset rm`, and
with only one site up.

## The same receipt twice

Any q of the n precommits prove a decision, and each site keeps those that reached it first. Taking the fastest site's
copy would change `_RECEIPT` from one `get` to the next. The client cannot pick a canonical set, because it cannot know
that it has seen all signatures. So `get` takes the copy of the first site in order of name that answers within 1.5 s,
while the parts download. The bytes change only if that site is down, was wiped, or lies; the result digest never does.

## Round trips

Four sites of two cores, a word count of one line, on a busy 32-core host (load about 25); medians.

| | Runs | Time |
|---|---|---|
| Java client, warm, 80 ms: ID bound | 9 | 0.49 s |
| Java client, warm, 80 ms: verified outcome | 9 | 0.79 s |
| The same with one standby site cut off | 9 | 0.79 s |
| `quorate submit`, 0 ms | 5 | 1.01 s |
| `quorate submit`, 80 ms | 5 | 2.08 s |

A submission asks for the job, the dataset and its removal in one round trip, then for the manifest, then which blobs are
missing, then offers. The outcome is a long poll. Remembering manifests and uploaded blobs would save a warm client two of
those round trips; it is not done, because a site that was wiped would then lack the code.

## Starting the command

`quorate sites` at 0 ms, median of five, on the same host. The load was 37 for the first two rows and 25 for the others, so
compare within a pair.

| | Wall | CPU |
|---|---|---|
| As first written | 1.67 s | 1.92 s |
| With a class archive | 1.44 s | 1.38 s |
| Own network threads and a warm-up, no archive | 1.09 s | 2.29 s |
| All three | 0.66 s | 1.52 s |

The guess was that loading classes was nearly all of it, and the archive alone was a disappointment. A log of class loading
ended at 1.14 s, some 300 ms before the process did. A JVM that exits waits that long for threads in native code, and gRPC's
shared event loops sit in `epoll_wait` after their channels are closed. The client now owns its event loops, and ends them.
The rest was one thread doing unrelated things in turn: parsing the command line, parsing TOML, checking BouncyCastle's
signed jar (84 ms, and signed classes cannot be archived) and loading TLS. The last two now run beside the first two.
The archive takes about 4 s to make, once for each build, and 35 MB.

## Is the format's description enough?

A verifier of 40 lines of Python, with its own protobuf reader and none of this code, followed docs/receipts.md and accepted
a real receipt with the same result digest. It was written by the page's author, so it shows that the page is right,
not that it is clear. The pinned digests in `GoldenDigestsTest` were computed in Python too.

## Found in review

| Seen | Cause | Now |
|---|---|---|
| `dataset put` left out a link that led nowhere, and exited 0 | The listing kept regular files and said nothing of the rest | Refused, with the name: the link may stand for a bank's whole night |
| An `Error` in a job's `plan` or static initialiser gave a stack trace and exit 1, "the job failed" | Only exceptions and linkage errors were caught | One line and exit 2 |
| A bad jar sometimes got its one line and then the network library's stack traces | The client ended its event loops while a channel was still starting to connect | It waits for the channels to end first |
| A failed map's `reason` did not name the exception | It is the detail's first line, which held only the place in the input | That line has both |

Not mended: a `plan` that calls `System.exit` ends the submitting command with that code, before anything is sent.

## Two downloads into one folder

`get` checks bytes as they arrive, and then renames its temporary file. That believes the name. A second `get` deleted the first one's
file as a leftover and began its own under the same name, so the first could publish an empty part beside `_SUCCESS`, and exit 0. The
cron example invites just that overlap. Names of their own would have kept the part right, but one of the two would still fail for no
fault of the user's. They now take turns, by a lock that the system drops when its holder dies.
