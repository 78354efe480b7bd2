# Small segments

Date: 2027-01-10
Status: Built. Pairs are still sorted as plain words, and local blocks are still read through the DataNode.
Problem: At full size a segment has about 15 records. It took 34 bytes for each, and a worker's reduces took 21 s of its executor.
Options: Fewer bytes in a piece; a dictionary for the whole job; sorting packed; fewer objects; the compiler's flags; local reads.
Result: 28.9 bytes a record. A reduce costs 9% less and a takeover's map 11%. With large segments the kernel costs what it did, which misses the aim.

## Bytes came first

I had expected the sort to be the problem. But the old kernel reduced such segments at some 60 ns a record on a quiet core, which is 2 s for a worker's 30 million.
The workers' tunnel costs about 15 ns for each byte, so four bytes cost as much as the whole reduce. Each byte is also held twice, once it is [copied early](early-copies.md).

Of a segment's 530 bytes, 300 are payments' numbers and amounts, which nothing shrinks. The rest changed as follows. These bytes are arithmetic, and only their sum was measured.

| Change | Bytes of a segment |
|---|---|
| Codes have as few bits as count the piece's values, not eight | About 40 |
| Bytes that all of a field's values share are written once | About 20 |
| A segment of one packed piece has a trailer of 8 bytes, not 17. Its length is bounded instead of checked, and one checksum covers records, task and partition | 9 |
| A column describes itself, and counts are varints | 6 |

Segments went from 34.1 bytes a record to 28.9, and set-aside records from 24.4 to 22.6. No digest changed. Outputs that an earlier build kept are deleted, and their maps run again.

**A dictionary for the whole job** would give about 23.5, by arithmetic, since each segment still spells out a dozen banks. It was not built. Every map and reduce would need the same dictionary,
also after a restart and for maps that were prepared from other files, and nothing carries one today.

## CPU time

`KernelCosts` was loaded once for each variant, in class loaders of one JVM, and the variants took turns on one core of an EPYC (Zen 5), on JDK 25. A figure is the sum of each task's best time in eight or nine passes,
in core-seconds a GB of input, on a seed that was not tuned on. Old and new were each loaded twice. JVMs side by side differed by a fifth for equal code, and variants in one JVM by up to 9%.

| Shape | Phase | Before | The format alone | All |
|---|---|---|---|---|
| 68,000 segments a partition, of about 17 records | Reduce | 0.181, 0.189 | 0.175 | 0.169, 0.165 |
| Maps of up to 8.9 MB, 667 partitions a stripe | Scan | 0.451, 0.413 | 0.430 | 0.429, 0.419 |
| | Sort, hash and pack | 0.324, 0.321 | 0.317 | 0.282, 0.288 |
| | A takeover's map | 0.136, 0.135 | 0.138 | 0.120, 0.122 |
| Maps of up to 128 MB, 12 partitions a stripe | Scan to reduce | 0.686, 0.671 | 0.678 | 0.677, 0.665 |

For a worker's 8 GB that is 1.3 s of reduces and 1.0 s for a takeover's maps, on this core. By their profile, the virtual workers' cores took about 2.5 times as long.
On JDK 17 a dirty night, a storm and a quarter-end gave the same digests as before, and in one run each took between 2% less and 6% more.

These ran on a busy host, once each:

| Change | Phase | Without | With | Kept |
|---|---|---|---|---|
| A bucket's blocks are loaded in a tight loop before they are listed | Reduce | 0.315 | 0.271 | yes, and part of "the format" above |
| Blocks of 64 pairs, not 25; of 128 | Reduce | 0.271 | 0.240; 0.243 | 64 |
| Those blocks, and the segments' digests in one array instead of a tree | Sort, hash and pack | 0.418 | 0.376 | yes |
| A field is unpacked through a table of its values | Reduce | 0.177, 0.178 | 0.171 | yes |
| The first trial for repeated pairs is put off | Scan to pack | 0.927 | 0.929 | no |
| New values are added outside the loop of look-ups | Scan to pack | 0.842, 0.808 | 0.796 | no |
| Up to 24 entries are sorted by counting ranks | Sort, hash and pack | 0.338, 0.331 | 0.318 | no: unchanged code gave 0.320 |

The last three were a few lines each, and were not committed. Two more changes were not measured alone. A packer remembers a field's values from piece to piece, because a branch on whether one is new to a small piece cannot be predicted.
And settlement's scrambling spells its helper out: JDK 25 had left four calls a line in it, for "low call site frequency", which were 2.7% of a profile.

**Handing segments over in blocks** was not built. The exchange gives views into one window, and the kernel now keeps no object for a segment of one piece.

## A few maps cut a partition that fitted

A profile from a site of 100 workers with heaps of 700 MB showed reduces carrying records from slice to slice, though a partition had some 55 MB. A map cuts a segment by that segment's own size, and among 90,000 small ones some are large by chance.
The first slice then held nearly the whole partition, and all of it beyond the lowest cut was sorted, copied one by one, and sorted again. My measurements above had no slices, and so missed it. The gain of the mend was not measured.

A reduce now reads on past a slice's end while what it holds, and as much again as the cut segments have sent, would fit in one slice. Counting only the latest slice's pieces spilled where one map cuts more finely than the others, which a test showed.

## The compiler

On a worker, the optimising compiler took 11 to 21% of the core during the reduces, and its longest compilations were of the packed paths: the warm-up's job had declared no form. It does now.

`-XX:InlineSmallCode=800` cut that compiler's time in a lab's first job from 5.1 s to 3.0, in one run each. But the warm kernel then cost 0.91 and 0.93 in place of 0.83 and 0.85 with small segments, so it is not set.

## Reading local blocks

One DataNode and a plain reader of HDFS shared a core, and read a cached file. One run each, in core-seconds a GB:

| | Reader | DataNode |
|---|---|---|
| By default | 0.39 | 0.44 |
| The DataNode's `io.file.buffer.size` at 256 KiB; 1 MiB | 0.73; 0.68 | 0.53; 0.49 |
| `dfs.client.read.shortcircuit` and `dfs.client.use.legacy.blockreader.local` | 0.22 | 0 |

The last needs no native library, and still checks HDFS's sums. It is no default, and was not run through a site. The DataNodes must name the executors' user in `dfs.block.local-path-access.user`, who can then read every block.
And by reading, a disk that hangs would hold the task, where today's reader turns to another replica after a second.

## What stands in the way

With large segments no part is over 8% of the kernel's profile. SHA-256 and copying have 6 to 8% each, the look-ups for packing 6, gathering sorted pairs 5, and assembling parsed numbers 4.
A site's executor in a lab showed the same shares at 1.9 core-seconds a GB, on a host whose threads were all busy.

| Not built | Why, by estimate |
|---|---|
| Sorting packed | A piece's checksum covers its plain records, so they are restored anyway. Packing them again with the task's dictionary costs about what the smaller moves save |
| Dealing the own stripes as words | 3% of the kernel, and it needs a partitioner on words and a second filter for copies |
| Hashing sixteen small segments at once | Each lane would wait for the longest, which leaves about the 2 GB/s that one at a time reaches |
| A fused parser | The prototype's gained 0.09, with vectors in the job's own code |
