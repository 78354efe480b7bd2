# A job was bound after its input was deleted

## How it showed

A cut-off site took a job. The others then removed its dataset and deleted the files. When the link was back, the job was bound, and stalled for ever with four healthy sites.

The review of commit 4742309 reported it.

## The cause

Sites refuse a job on a removed dataset only when a client offers it. The register cannot refuse it later: a value that some sites have supported must stay valid.

## The fix

A site that has purged an open job's dataset signs a failure of the new kind `INPUT_REMOVED`, and repeats it at doubling intervals. With f+1 of them the job fails.
A correct site purges only while it hears a quorum and knows of no job that needs the files, open or undecided. So a site that merely lacks its copy signs nothing,
and cannot help a liar to fail a job that was bound in time.

At first, hearing a quorum's heartbeats was taken for knowing what it had decided. A liar could hand a returning site the removal alone, and if the others' decisions
were 16 s late, that site deleted the input of a running job and signed that the job had come too late. Now a site that learns of a removal first reads the decisions of
the rest of a quorum to their end.

## The test

`RemovedInputScenarioTest`. In every seed, the oracle accepts this failure only for a job that was bound after the removal.

## What it costs

A new kind of failure in receipts, and a new field in `VotingMessage`. One more poll of each peer for a removal. Such a job may fail although enough sites still have the files, as after an `adopt`.
