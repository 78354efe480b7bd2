# The target-shaped night after one scan

**Question.** The simulation gives 260, 281 and 288 s without a fault, with a site dark and with garbage. Do real disks agree, and what does a prepared night take?
One machine cannot say: the setting needs sixteen capped disks and page caches, and 200 GB.

| Seconds, medians of three federations | Before the release | Simulated | Measured | The bar |
|---|---|---|---|---|
| No fault | 286 | 260 | 247 | 270 |
| A site dark | 508 | 281 | 262 | 310 |
| Garbage in the last round | 568 and 605 | 288 | 260 | 320 |
| From files | 518, by `adopt` | | 269, by `prepare` | |
| Prepared | | | 35 | |
| Prepared, a site dark | | | 46 | 90 |

The earlier figures are from other machines, three days earlier, on JDK 17 and with the kernel's read-ahead at 8 MiB. It was now 128 KiB, so some of the gain in the reduces is the setting's.
[The record](../testing/bench/results/target-shaped-one-scan.txt) has every worker.

- **Each byte is read once.** For 13.0 GB of input a worker's disk read 13.1 to 13.2 GB in `prepare` and `adopt` together; HDFS's checksums are 0.8%.
- **A takeover costs a site 0.5 GB of reading and 0.44 of writing a worker**, and the job 11 to 15 s. It cost 13.6 GB and 220 s.
- **A preparation did not compress**, since only reads of hashed files showed that the disks were slow. It now writes 2.6 GB a worker, where its records have 3.6. The time was not taken without that.
- **`prepare` takes 231 s where a job's maps take 215.** It was each federation's first work, it cuts the stripes first, and it does not read ahead. We expected the last to cost a fifth, as it once did;
  but maps now use under a third of the core, and the disks ran at 56 to 60 MiB/s. So files without a digest are still never read ahead, which keeps that buffer out of the trusted base.
- **Reduces read at 30 to 46 of 60 MiB/s.** That is some 10 s of headroom.

**Not measured:** the quarter-end and the storm; garbage in a prepared job; a dark site that loses all three of its stripes, where these lost one. Garbage did lose three, and took no longer.

## On a disk that shares 1 GB/s

The setting caps reads and writes apart. To work out the real night, we add a worker's measured reads and writes, and scale them to 240 GB of input a machine. All but the input is also scaled by 1.19,
since the target's records are a third of its input and the generator's 0.28. Then we add the time for which the measured job did not keep its disks reading.

| | Read and written, over the input | Disk, s | Idle, s | The night, s | Target, s |
|---|---|---|---|---|---|
| No fault | 1.10 and 0.20 | 325 | 17 | 342 | |
| A site lost | 1.15 and 0.23 | 347 | 23 | 370 | |
| The same from files | 1.15 and 0.23 | 347 | 46 | 393 | 420 |
| The same, prepared | 0.13 and 0.03 | 48 | 18 | 66 | 90 |

This leaves out what 250 machines add: small shuffle blocks, stragglers, and one driver through which a night from files sends 37 GB of chunks' sums to their indexes.
