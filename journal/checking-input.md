# Checking input as it is read

The CRC of this entry was forged, and has been replaced: see [input-against-a-writer.md](input-against-a-writer.md).

## The problem

Input lies at a site for hours between its hashing and its use. If it rots there, the site loses votes that
no rerun can win back, and blames machines that did nothing wrong. So every byte is checked against the
dataset as a task reads it. That puts the check on the path of every GB, at f+1 sites, next to a kernel whose
whole cost was 2.4 core-s per GB (prototype figure).

## What to check with

`ReadBenchmark`, in the store's tests, reads 1 GiB from the page cache on one thread and reports that
thread's CPU time. Medians of seven passes, in two runs on a busy 32-core machine with SHA instructions, JDK 17:

| | core-s per GB |
|---|---|
| No check | 0.163, 0.149 |
| CRC32C of each 64 KiB chunk | 0.204, 0.200 |
| SHA-256 of each chunk | 0.903, 0.902 |
| Hashing a delivery (both sums; once per dataset) | 0.918, 0.878 |

SHA-256 would add 0.75 core-s per GB, about 30% of the prototype kernel. The CRC adds 0.05. So the index
keeps both: the CRC for reading, and SHA-256 for whatever comes from a peer. A CRC can be forged, but only by
someone who can write to the site's store, and such a site is one of the f whatever it checks. One random change
in four billion passes the CRC, and then loses the vote.

Both checks are in the code, which is how both were measured: SHA-256 decides whenever the CRC does not match, and
for an index restored from a peer, whose CRCs the manifest cannot vouch for. Taking the peer's CRCs was
the first plan. It fails to a peer that sends the CRC of a zeroed chunk, a kind of damage that is easy to guess.

Leaving the check to HDFS was not an option: a local folder has no checksums, and HDFS's say nothing when a file is replaced.

## An index that a split can trust in part

A file's digest is the hash of all its chunks' hashes, so proving one entry takes the whole list: 490 MB for a
1 TB file, for each of its splits. A Merkle tree would prove one entry cheaply, but would prove only the SHA-256,
which the reader does not use. Instead the list is proved once, when the index is written, and each entry gets a
CRC over itself, its position and the file's digest. That catches a flipped entry, a shifted one, and another
file's index. A reader fetches 40 KiB of index for 64 MiB of input. A bad entry means hashing the chunks concerned
again; only if file and index are both damaged does the site need a peer to tell which chunks are good.

Files of one chunk have no index, or a dataset of thousands of tiny files would double in number.

## Repair

A repaired chunk goes into a file of its own. Writing in place is impossible on HDFS, would change every
site's copy in a lab that shares input by hard link, and would alter files that belong to whoever delivered them.

Repair is for bit rot and torn tails, and little else. The settlement job's intermediate data is under 30% of its input,
so three peers' shares come to about 0.2% of the input; one lost file in 128 is nearly four times that. What matters then is to
step aside early, so a site lists its files when a job is bound, before any task has failed.

In the lab (1 GB, 2 cores a site, 80 ms, busy machine, one run each; 1% of the intermediate data is 3.09 MB):

| Damage at an active site | What happened | Submit to result | Bytes on the links |
|---|---|---|---|
| None | | 5.6 s | 110,275 |
| One bit | One chunk repaired, one map run again | 7.7 s | 179,181 |
| One bit in each of 41 files | Stepped aside after 1.7 s; takeover | 8.6 s | 198,737 |
| One file deleted | Stepped aside; takeover | 5.6 s | 130,553 |

## A wrong guess: how long to wait for budget

The first rule gave up after 16 s without a chunk or any growth of the budget. That was wrong both ways.
One run at 128 MB on HDFS waited for a chunk until the backstop started a standby, at 8.4 s. A second run, with the bit in a
smaller split, repaired at once. By the arithmetic, the first had a budget that covered one chunk only if the blocked map
itself was counted, and that map could not be agreed without the chunk. The other way round, a job whose maps take
a minute would have stepped aside before its first map could bring any budget. Now a site waits while any other
map is still to be agreed, and gives up a second or so after the last. Both cases have a test.

## Found in review

`dataset put` of a file with a colon in its name, as a time of day has, was refused by every site on HDFS. A test uploaded such a
name through Hadoop, but onto a local disk, which allows it. The test's file system now refuses colons, and names under `uploads/`
are escaped on Hadoop file systems. Delivered files are not: their names must be the same in every site's manifest.

A name that is not ASCII was refused when `LANG` named a locale that the host lacks, as it often does in a container: Java then
falls back to ASCII. The launcher had looked at the variable; it now asks `locale` what is in force.
