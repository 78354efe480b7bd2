# What does a delivery cost, and a night of frames?

One client should fill 10 Gbit/s. Four copies at a ratio of 2.39 make that 750 MB/s of a bank's file. `deliver` took 22 to 24 core-seconds for 1.18 GB.

Unless it says otherwise, each figure is one run on **three cores, shared with the four sites and their links**, on JDK 17 and a host with a load of 60 to 100. So only CPU seconds mean anything, and those to about 15%.
`testing/scripts/time-delivery` repeats the runs.

## The limit

| For each GB of the file | Core-seconds |
|---|---|
| zstd, once for all sites | 2.3 |
| Settlement's parser | 0.8 |
| SHA-256 | 0.75 |
| Two reads from the page cache | 0.2 |
| TLS and the kernel, for 1.67 GB, by the profile | 1.5 |
| **The client** | **5.5**, so 4.2 cores for 750 MB/s |
| A site: TLS, decoding, SHA-256, and the write | about 2.5. It takes 5 |

The guess was that the client wasted passes or copies. It hardly did: in the third delivery of one process it took 10 core-seconds a GB, 2 of them in the compiler. **The first pays 8 to 10 core-seconds for the JVM's start, its compilers and the code that waits for them.**

## A large file

| Change, each on top of those before | The client's CPU for 1.18 GB |
|---|---|
| At first | 23.4, 20.6, 22.3 |
| Frames are read and compressed outside the heap, and dropped once all sites have them | 21.8 |
| Netty may hold 1 MiB unsent in place of 64 KiB. Half of that was kept | 19.8, 17.5 |
| The second compiler waits for hotter code. That alone | 17.1 |
| It inlines less. That alone | 15.6 |
| Both | 14.6 |
| With zstd's settings below | 17.6 at a load of 100. For 1 GB, later, 12.6 |

Turning off Netty's leak detector was tried together with the inlining, showed no gain beside it, and was not kept.

zstd at level 1, in turn on the same frames of 100 MiB:

| Table, shortest match | Ratio | Compress, s/GB | Decode |
|---|---|---|---|
| The level's own | 2.380 | 2.86 | 0.87 |
| 2^14, 7 | 2.393 | 2.50 | 0.79 |
| **2^12, 7** | 2.390 | 2.32 | 0.77 |
| 2^11, 7 | 2.376 | 2.35 | 0.77 |

Skipping ahead after a miss halves the time, but zstd then stores its literals raw, and the ratio falls to 1.3. One context for many frames gained nothing. All this is on made-up payments; real ones repeat more, and may lose by the small table.

## On an idle host

Then the build before all this and the one with it took turns, on 32 idle cores and JDK 25. The four sites, their links and their one disk were on that host too.

| Seconds, and the client's CPU seconds | Limit | Before | After |
|---|---|---|---|
| 1 GB | 1.3 | 7.8, 7.4, 7.8; CPU 29, 25, 27 | 7.7, 7.7, 7.5; CPU 31, 31, 29 |
| 4 GB | 5.4 | 25.5, 19.7, 16.1; CPU 77, 65, 72 | 14.1, 18.6, 17.6; CPU 75, 70, 72 |
| 1,000 files of 75 KB | 0.5 | over the run's limit, 21.9, 23.1 | 10.5, 10.9, 11.3 |

**For a large file nothing was gained, and the link is not filled:** 4 GB went at 2.9 to 3.8 Gbit/s, and a further GB cost 14 core-seconds, not 5.5. The gain on three starved cores was the compiler's share there.
The compiler's options cost CPU here, as far as three runs show, and were taken out again; commit `0ad030eee` has them. The rest was not timed without them.
A later profile on JDK 25, on a busy host, has 39% of the client's time in Java code, 14% in zstd, and 12% in the compilers. The next section has what set the pace.

## The window sets the pace

`time-delivery` now also shows when sending begins, and the CPU time of the client's threads, of a site and of the links. Two builds took three turns on 32 idle cores, on JDK 25, with the lab in memory so that no disk counts.

| | Limit | 8 connections to a site, as now | 16, commit `db5e0a8b8` |
|---|---|---|---|
| 8 GB, seconds | 10.7 | 22.4, 21.5, 21.4 | 15.4, 14.6, 15.2 |
| Of those, the start and the check | | 2.5 to 3.2 | 2.7 |
| Gbit/s in all, and while it sends | 10 | 5.0, 5.7 | 7.0, 8.6 |
| The client's core-seconds | 44 | 107, 101, 101 | 114, 110, 114 |
| One site's | 20 | 52, 38, 38 | 45, 43, 45 |
| 1 GB, seconds | 1.3 | 7.2, 7.1, 7.2 | 7.3, 7.2, 7.4 |
| 1,000 files of 75 KB | 0.5 | 9.2, 9.1, 9.6 | 9.4, 8.5, 8.8 |

**We had blamed the processor, and it is the window.** The client kept five of the 32 cores busy. The 30 parts go in four waves of 4.7 s, and the four parts of 1 GB in one of 5.3 s.
That is 24 MB/s a connection, or half of its 4 MiB in each round trip, which fits gRPC's renewing a window only when half is used. We had counted on all of it.

Sixteen connections are a change of one constant, `Trip.LANES`. It is not in yet: one bank would take all 16 of a receiver's places, and that has not been through the tests of faults and of many banks at once.
It does nothing for a file of under 2 GiB, which has no more than eight parts. Only a larger window would, and a site's memory for calls is charged by that.

**A further GB costs the client 11 core-seconds, so 10 Gbit/s needs eight to nine cores.** Of the 101, the threads that check, compress and fill buffers have 65, the network's 19, and the second compiler 9. A further GB costs a site 4.7.
By `perf` on four shared cores, for 1.5 GB, zstd took 2.6 a GB, so no frame was compressed twice there. The compilers and the interpreter had a third of all, and no method of ours had over 3%.

## Small files

A file took four calls to each site, and four small writes that each synced every folder above it. Now up to 64 new files of one frame take three calls, their writes go side by side, and each folder is synced once.
A batch has one try. If anything fails, each file goes alone as before, so there is one set of rules for refusals and repeats, and a site of the former level needs no case of its own.

| 1,000 files of 73 KiB | Seconds | The client's CPU | One site's |
|---|---|---|---|
| One by one, 24 at once | 41 | 26 | 20 |
| In batches | 30, 23 | 8.5, 7.5 | 16.5, 12.3 |
| With fewer looks at the store | 21 | 7.7 | |

## A night of frames on many machines

At full size 750 GB cannot be sent to each site, so `generate --sealed` has every worker seal and store its share in place, with the client's and the receiver's classes.
A trial with 3,092 files on two sites of HDFS, all on the three cores, showed what 6,022 would have cost:

| | Was | Now |
|---|---|---|
| Listing the night | For each file two small reads and a listing, one after the other, at each of six steps. This was not timed | Sixteen at once, and the small files are remembered while their time and length stay: 9.9 s at first, then 3.2 s, with the command's start |
| The scan | 91 s. Each file's first reader wrote an index to HDFS, and every split read it | 33 s, on new executors. A file of one part is checked by its own table, which must hash to the manifest's digest |

What is remembered can only make a file seem whole. Whatever seems missing is read again from the store, and every byte is still checked against the manifest.

## What stands in the way

- A connection's window is 4 MiB, and it carries one part of 256 MiB. Over 80 ms a file of 1.1 GiB so has five connections to a site, and needs about 5 s. Smaller parts would cost every night's scan its locality.
- A file is checked whole before a byte is sent, since rejected lines must be shown first. That is a quarter of the client's work.
- A small file is still four files in a store. Packing them would be a new layout.
- A sealed chunk has no tag, so a scan pays a SHA-256 for it, beside the decoding.
- [Listing a night](listing-a-sealed-night.md) was taken further later.
