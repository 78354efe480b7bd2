# Deliveries, and one job's output as the next one's input

The rules are in [docs/datasets.md](../docs/guide/datasets.md). Times are from a 32-core machine whose load was 30 to 80.

## Output as input

A result lies at f+1 sites. A job needs its input at 2f+1, or one dark site would stall it. A sort's output is as large as its
intermediate data, a hundred times what sites may send each other. Only the last of these was built:

| Way | Why not, or why |
|---|---|
| Bind the output with its f+1 holders | The next job would not survive one fault |
| Sites copy it to each other | Breaks the traffic bound for any large output |
| Two more sites recompute it | No traffic, but a whole run each, and it needs the first job's input still. The only way for terabytes, and those can be a further round of the first job |
| The client carries it | Clients' transfers are outside the bound, every byte is checked against the receipt, and the protocol does not change |

The client has to read the parts in any case, since a dataset's digests are over chunks and a receipt's over whole parts. The holders
are spared the upload: they copy from their own store, and the manifest decides whether that copy is good. The price is a second copy
in each store. In return neither removal has to know of the other.

## Hashing through the day

Hashing costs 0.9 core-s a GB ([checking-input.md](checking-input.md)), at every site, and it all fell between the close and the
job. A site could watch its inbox, but HDFS and object stores have no common way to be watched, and a site does not know which folders
are inboxes. So it is a command, and a site only remembers. It also shows a wrong copy hours before that matters.

The danger is a file that changes after it was hashed. Two things answer it. The memory goes by all that the file system offers, and
distrusts files written within 2 s of the listing, since a second write in the same tick keeps the time. And every chunk that a task reads is
checked against the bound digest, so a stale digest is the same as rot.

**That second answer was taken for a guarantee, and it is the hazard.** Rot gets repaired. On HDFS the memory went by length and time
alone. In a review, a file saying "yesterday" was hashed at four sites, and corrected at three with its length and time kept, as
`hadoop fs -put -p` can. `adopt` bound the old digest and reported four holders. The two active sites found their corrected files
"damaged", fetched the old bytes from the site that had missed the correction, and the job committed on "yesterday", with exit code 0.
Without the memory the three would have outvoted the one. So the stamp does keep results right, and must be one that no writer can keep:

| On HDFS | Why not, or why |
|---|---|
| The file's ID | Misses a file that is truncated and appended to |
| HDFS's checksum | A call to a datanode for every block, at every `hash` |
| The file's ID, and its last block's ID and generation | Comes with the listing. HDFS changes a file only at its end |

A file system with no such stamp gets no memory.

Rot also forbids the memory in one place. Adopting again is how a site with rot is declared whole, and rot changes no time
stamp. So an `adopt` of a bound name reads everything, and a survey that used the memory never clears damage.

Writing this showed a race in the old code. A call shared any survey of the same folder that was running. With `hash` running every few
minutes, the `adopt` at the close could have been answered by one that had listed the folder before the last bank's file came, at every
site alike. A call now shares a survey only if the folder still lists the same.

| 2 GiB, 45 files, 2 cores a site | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `adopt`, nothing hashed | 5.3 s | 3.9 s | 3.7 s |
| `adopt`, two files new | 2.3 s | 2.2 s | 2.7 s |
| The job | 13.1 s | 9.8 s | 7.9 s |

`dataset list` took 1.5 s in the same lab, which is the floor for a command there.

## Tiny files on HDFS: a wrong guess first

A `put` of 3,000 files of 26 bytes took 88, 84 and 81 s. Each file was created on the upload's one thread, and only then synced on one of
16, so the guess was that creating them in a row was the cost. Moving that to the 16 threads gave 91, 81 and 78 s: nothing.

Thread dumps showed the uploading threads asleep in `completeFile`. The HDFS client asks the NameNode to close a file, is told that the last
block is not yet reported, and sleeps 400 ms. 3,000 x 0.4 s / 16 is 75 s. With a first sleep of 5 ms, doubling, the `put` took 45 s in a
fresh lab and 24 s after that, at a load of 72. Every part and index that a task writes to HDFS could meet the same sleep; that gain was not measured.

## What hashing ahead saves

With 2 GiB in 45 files, on 2 cores a site of a busy machine, in three runs: `adopt` took 3.7 to 5.3 s with nothing hashed before, and 2.2 to 2.7 s
with two files left. The settlement job took 7.9 to 13.1 s, and any command about 1.5 s.
