# The night after one scan

**Question.** The one scan, the batch kernel, vectors, ranges and sooner takeovers were each measured alone, in CPU time or in the simulation. What do they give together?

| 16 GiB, JDK 25, medians of three in turn | Expected | Measured | The release | The bar |
|---|---|---|---|---|
| No fault | 5.2 s | 7.96 | 8.42 | 5.9 |
| A site dark | 6.7 | 9.94 | 13.3 | 7.3 |
| From files, by `adopt` | | 11.3 | 12.1 | 6.7 |
| From files, by `prepare` | 7 | 14.6 | | 6.7 |
| Prepared, a site dark | 3 | 7.34 | | 3.5 |

**What held.** A dark site adds 2.0 s and 1.4 core-seconds a GB, where it added 4.9 and 4.8.

**What did not.** Alone on one thread, the kernel fell from 1.55 to 1.06 core-seconds a GB at a site. A whole site fell from 3.3 to 2.8, by the same amount. So about 1.8 was never
in the kernel's harness, and we had expected to halve a cost of which we measured under half. It has not been profiled. The suspects are the reading and checking of input, the copies through
the page cache, which setting aside has doubled, 32 busy threads where the harness had one, and Spark.

**`prepare` is slower than `adopt`, though it reads once.** It took 15.9, 11.2 and 10.1 s, with CPU time for about 7 s of the 32 cores, so it waits for something. It syncs each input file and each index while
gigabytes of its own output are dirty on the same disk. That was a guess, and [a trace bore it out](syncs-behind-a-scan.md).

**A prepared takeover cost as much CPU as a scan.** Set-aside records got only the room that all kept outputs left, and the night before had filled that. The default limit would do the same at the target:
40 GB from last night, 40 from tonight and 40 set aside, in 100. No test had run two nights in a row. A preparation's records now outrank earlier nights' outputs.
In turn with the commit above, and with a few other changes between them, a prepared night with a site dark fell from 7.71 s to 4.56. **But from files it rose from 16.9 s to 25.6**, at the same CPU time. The records now live long enough to be written
to the one disk that all four sites share, which fits the guess above. In the second warm-up the job itself took 8 to 10 s in place of 3 to 4, and once twice as many tasks ran, without a fault.

**The expert's Spark got slower with the batch parser**, 9.31 s against 8.81. Its reader hands over one line at a time, so our port copies lines into a batch, and emits pair by pair. We compare with the faster one.
With a reader of its own, and batches of words from the parser to the reducer, it then took 5.78 and 5.67 s, at 2.45 core-seconds a GB. Those two changes were not timed apart.
