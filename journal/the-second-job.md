# Why the second job was slow

## The problem

In all three contests with the peers, Quorate's second job was nearly as slow as its first. On the ordinary night four jobs took 13.3, 12.6, 8.37 and 8.54 s, and the second
used about 34 core-seconds more at each active site than the third. That made the worst runs miss two bars.

## Wrong guesses

One site of 8 cores and two executors, 6 GiB, on a busy Xeon. Jobs ran one after the other, with no peer between them. Core-seconds of both executors, by thread:

| Job | Tasks, user | Tasks, system | Compiler | Collector | Resident, MB |
|---|---|---|---|---|---|
| 1, before the rehearsal had ended | 15.8 | 2.5 | 5.3 | 0.4 | 1,499 to 2,065 |
| 2 | 14.2 | 2.3 | 1.1 | 0.3 | to 2,136 |
| 3 | 14.0 | 2.0 | 0.8 | 0.4 | to 2,277 |
| 4 | 13.7 | 2.1 | 0.6 | 0.0 | to 2,291 |

So by itself the second job is hardly slower than the fourth, which disposes of most guesses.

- **Each job's code is compiled afresh.** Jobs with the same jar, class and parameters share a loader, as the benchmark's do.
- **Calls into the job are compiled again for each new class.** The rehearsal has already shown them several. Without it the kernel alone cost 2.11 and 2.13 core-seconds a GB, and with it 2.06 and 2.15.
- **The old generation is first touched in the second job.** The heaps grow in the first.
- **Something cools while the site is idle.** Pauses of 15 s changed nothing.

## The cause

What differed in the contests was that the peers' JVMs started between the first job and the second. And these are virtual machines, whose host gives them a page only when
it is first touched. A small program that touched 24 GiB paid **2.2 core-seconds a GiB for such memory, and 0.12** when it ran again at once.

The first job pays that for the page cache of its shuffle files, some 5 GB at each site, and then frees those pages. The peers' heaps, of 24 GB each, take them and keep them. So the second job
pays again. After that no heap grows, and every job finds used pages. The guest books the host's work as the system time of whoever touched the page: in a profile it is the clearing of a new page, inside `write`.

To test it we put an idle JVM with 30 GB of touched heap in the peers' place, started after the first job. The standard setting, on a quiet EPYC; system time of the whole machine, in core-seconds. One run each:

| | Job 1 | Job 2 | Job 3 | Job 4 |
|---|---|---|---|---|
| A new virtual machine | **54.5** | **49.5** | 14.7 | 14.5 |
| The same one, after 88 GB had been touched once and freed | 16.8 | 15.6 | 14.8 | 13.9 |
| Four later runs, without the idle JVM | 15.2 to 16.4 | 14.4 to 15.4 | 13.8 to 15.9 | 14.0 to 15.1 |

In seconds, through the command line, the second and the fourth job took 14.2 and 10.9 in the first row, and 12.3 and 10.1 in the second. So touching the memory removed all of the extra
system time, but not all of the delay: in both rows the second job also took 17 to 19 core-seconds more user time than the fourth.

New pages thus cost 35 core-seconds, about half of the 68 that the worst contest's second job had cost too much. The compiler is a second part: in the four later runs the second job took 3 to 12% more user time than the
fourth, up to 14 core-seconds, and at most 0.8 s longer. Outside the job's own code, what is compiled then is spread thinly over Java's I/O and collections, Netty and Spark. The rest we did not reproduce: the price of a page
may differ from host to host, and the contest itself was not repeated for this entry.

Our first two attempts to reproduce it, on a machine that others were using, failed. In one the program had ended before the job began. In the other it took only huge pages, and the page cache presumably
lived on the fragments. With small pages the next job's tasks had 4.3 core-seconds of system time in place of 2.0.

## What to do about it

| Option | |
|---|---|
| Touch the machine's memory once before measuring | Our advice for the benchmark. It took 11 s, and is the same for every contender: the peers' first runs pay for their heaps too |
| Keep a job's shuffle files, and let the next overwrite them | Not built. It would hold disk and page cache between jobs, and keep one job's data around for another, to help only where the shuffle fits in memory |
| Let executors touch their whole heap at the start | Not built. The heaps grow by under 1 GB at a site, and the shuffle is five times that |

    java -XX:+UseParallelGC -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch -Xms88g -Xmx88g -version   # on 125 GB

Do it before the input is made. We did it afterwards, and the next job took 18 s at its usual CPU time, for a reason that we did not find.

An operator meets this cost once after a virtual machine has started, or again and again where the host takes free pages back. A night that is larger than the memory pays it only for the first filling.
