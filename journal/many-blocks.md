# A reduce that gets thousands of blocks

Status: The changes to fetching, and `scripts/reduce-costs`, went with our shuffle ([spark-stages](spark-stages.md)). Those to the kernel remain. The code is in the history, at `d44eaab`.

On 250 machines a site a reduce cost 1.6 times as much as on 8, for the same 230 MB: it got 3,812 blocks in place of 125. The machines had been
given back, so everything here is from **one host**, which other work kept at a load of 60 to 160 on 32 cores. Times are CPU times.

`scripts/reduce-costs` runs one such reduce through the real kernel and Spark's block server, on the loopback. It showed nearly the same
factor, 1.66, and where the difference lay:

| Core-ms, medians of three sittings | 125 blocks | 3,812 blocks | Why |
|---|---|---|---|
| The task's thread | 431 | 628 | Two merges, with a copy between them |
| Fetching | 142 | 197 | A sheaf was copied out of the network's buffers, and then once more |
| Serving | 76 | 212 | Each block was opened, read, copied to the heap and back. A large block goes by `sendfile` |
| Garbage, MB | 233 | 703 | Those copies |

## The second merge

The kernel alone, with old and new code taking turns in one JVM; medians of five, in core-ms. The two tables are from different sittings. The batches are in b5db5bb.

| 3,812 segments of payments | |
|---|---|
| Merge batches of 64 as they arrive, then the batches ([as before](scale.md#1-a-reducers-merge-missed-the-caches)) | 631 |
| Cut the order into slices at sampled records, and radix-sort each slice | 593 |
| That, comparing eight bytes first and fetching eight runs' stretches at once | 537 |
| **That, without the runs' own fetching ahead** | **506** |
| For comparison, 125 segments in one merge | 409 |

One merge of all 3,812 took 1,076 in `reduce-costs`, against 770 for the batches. Slices of four times the size were a fifth slower.
Sorting records that are already sorted looks wasteful, but a merge pays for every level of its tree and a radix sort does not.
The guess was that it would lose on other keys. It gains more on them:

| Segments | Records | Two merges | Slices |
|---|---|---|---|
| 300 | Payments | 777 | 427 |
| 766 | Payments | 688 | 441 |
| 3,812 | Payments | 754 | 613 |
| 3,812 | The same keys in every segment | 1,149 | 717 |
| 3,812 | Words, a few of them very common | 1,516 | 472 |
| 3,812 | Addresses with a long common start | 1,844 | 951 |
| 3,812 | Each segment has a range of its own | 1,313 | 572 |
| 25,000 | Payments, 1.16 GB, which spills | 6,325 | 5,011 |
| 90,000 | Payments, ten in each | 163 | 132 |

A slice may take a sixteenth of the task's memory. Records that equal a much-sampled one pass through without being copied, and a slice that
outgrows its share all the same hands the rest to an ordinary merge. So a bad sample costs time, and nothing else.

Up to 256 segments were still merged ([now up to 64](kernel-speed.md#a-third-attempt)). At 125 the slices were level on payments, 44% faster on words and 8% slower on disjoint ranges; at 32, 5% slower on payments.

## The copies

| Where | Option | Verdict |
|---|---|---|
| Holder | `sendfile` for each block | Spark keeps that path for a whole answer from one file. Not built |
| Holder | Read the whole sheaf into a direct buffer | A slow holder would keep one for every reader, outside the heap. Not built |
| Holder | **Read blocks into one buffer of 256 KB as the socket takes them** | One buffer for each connection. Before, a holder built every sheaf on its heap when it was asked, without a bound on their sum |
| Holder | **Keep up to 512 files open** | The target has 360 on a machine |
| Reader | **Leave a sheaf in the network's buffers** | Two copies fewer. The window bounds it as before, but outside the heap, as with Spark's own reader |
| Both | One round trip for a sheaf, not two | Needs a server of our own. Not built |

A sheaf's length is now promised before its blocks are read. One that cannot be read is sent as zeros under a number that no bundle has, and the
reader asks for it alone, as it always did. With both of Spark's ciphers the result was the same; Spark's TLS has a path of its own, which was not run.

The system calls for one reduce did not change: about 2,500 sends, 4,000 receives and 3,812 reads, against 770 sends and 3,600 receives for 125 blocks.
The 3,812 opens and closes go on a real holder, but only 512 of them here, where one process holds every file.

## What it comes to

One reduce of 230 MB, in as many blocks as it got on 8, 50 and 250 machines. One process is the reader and every holder, over the loopback; the job's own code does next to nothing.
Core-milliseconds of the whole process, in three sittings of old and new in turn, each the median of seven runs.

| Blocks, holders | At b5db5bb | At 81fa8df | Garbage, MB |
|---|---|---|---|
| 125, 7 | 630, 650, 690 | 710, 690, 740 | 233, then 233 |
| 766, 49 | 930, 890, 1,100 | 810, 790, 750 | 239, then 244 |
| 3,812, 249 | 1,080, 1,080, 1,130 | 810, 790, 840 | 703, then 13 |

Many blocks cost 1.66 times as much as few, and now cost 1.25 times what few did. The first row got 9% worse, though its code is the same. That shows only in a JVM that runs
both kinds of reduce: alone, in a busier hour, it took 930, 1,060 and 1,040 before, and 900, 1,080 and 1,000 after.

The reduce saves 0.27 core-seconds, and a core ran two and a half of them.
By arithmetic that takes the job from 24.0 s to 23.3 s, and 62% to 64%. **The bar of 70% needs 21.3 s, so it is still missed.** On the machines the
executor had only 3 of the reduces' 8 s; the rest was the tunnel, the guest's kernel and the hypervisor, which one host does not show.

## "The rest"

The time after the reduces had grown from 0.8 s to 2.9 s. About 0.7 s of it is the last task and the commit, as at 8 machines. The other part is the round of subtotals, which
a job of 18 partitions does not have. Its 38 tasks took 14 or 15 core-seconds in all eight runs of a site, yet the round took from 0.9 s to 2.3 s. So the time is not in those tasks.

The log that these times come from counted a task and its backup as two, and so could call the reduces done while the last ones ran. Part of "the rest" may thus be
the reduces' tail. We cannot tell from the logs that we kept. It now counts each task once; nothing else was changed for this.
