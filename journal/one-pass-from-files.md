# One pass from files

`prepare`, `adopt` and `submit` should read each byte once at each site. Nobody had counted.

## The count

Four embedded sites of two cores, on ext4. The figure is an engine's `rchar` over the input's size. The host's load was 30 to 110
on 32 cores, so wall times meant nothing, and each CPU time is of one to three runs.

| Input | `prepare` and `adopt`, before | After |
|---|---|---|
| 508 MiB in 40 files | 1.05 | 1.03 |
| The same, written under 2 s before | 2.06 | 1.03 |
| 30 MiB in 8 gzip files | 1.23 | 1.15 |
| 143 MiB in 1,000 files | 2.21 | 1.20 |

`submit` read 0.15 of the plain input, which is the size of the site's kept records. What is left over 1 is mostly the samples, 4 to 25 MiB here, which do not grow with the night.
`PreparedIT` pins the count.

## What each change gains

- **A trusted stamp need not settle: 2.06 to 1.05.** No digest was remembered for a file under 2 s old. That rule is older than
  [the wait in `openToHash`](bugs/write-through-a-memory-map.md), after which any write changes the stamp. A delivery that keeps the sender's time
  always relied on that wait alone. Waiting out the 2 s would also read once, at the cost of 2 s at every close.
- **A file's head is read once, and the direct read that waits for writers takes one block, not 64 KiB.** These save 64 and 60 KiB a file, and 60 KiB for each file of a sample: 2.21 to 1.21 on the small files.
- **A sample neither syncs a file nor waits for its writers**, since it makes no digest. That saves one sync and one read of the disk for each sampled file, while the other cores idle. Not timed by itself.
- **Batches go by the maps' mean size, not by the split size.** Each small file was a Spark task, and three quarters of a profile was in Spark's `SizeEstimator`.
  For the 1,000 files the four engines took 75 to 82 core-s to prepare and now take 29 to 33; the job took 14, and takes 6 to 7. The wrong guess was that the syncs of each file were the cost.
- **Three round trips, not six**, for a root's first `prepare`, and two, not three, for a later one: 240 and 80 ms by arithmetic. A later call costs each site one more listing.
- **Eight indexes are stored at once**, and the engine is polled once in 7 ms, not thrice in 20. Not timed by themselves. In a profile of the small files indexing was 4% of the samples afterwards.

## What still reads twice

- **`adopt --expect` with `sha256sum` lines.** A plain SHA-256 runs through a file in order, and splits are mapped in any order on any machine. It could ride along only in files of
  one split, at 1.05 core-s a GB for everybody, since `prepare` does not know that it will be asked for. The second read and its check cost 0.7.
  `prepare --checksums` now makes that read as the files arrive, on the machine that holds each, and the store remembers the answer by the file's digest and length.
  The close then reads nothing, which `PreparedIT` pins. It was not timed; at the target it is four minutes of the disks.
- **A store without trusted stamps**, such as NFS or tmpfs: `adopt` reads again, because nothing else shows that the digest still holds.
- **A file that arrives after the last `prepare`** is read by `adopt` and by the job. So the nightly script prepares once more at the close.

## Not done

- **Cutting the stripes inside the scan.** f+1 sites must agree on the cuts before any map deals its records, so the round trip stays.
- **Starting `adopt`'s survey beside its lookup** would save 80 ms. If the name then proved bound, a site that is being refilled would read everything twice.
- **Prepared small files are not joined**, so 1,000 files in six stripes are 6,000 votes: 19 to 42 core-s at the four coordinators and their links.
