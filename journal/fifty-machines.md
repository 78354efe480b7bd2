# Where fifty machines lose their time

Date: 2027-01-08

## The questions for real machines

1. Four sites of 50 machines took 49 s with the release, and mapped at 58 MB/s a core where one host does the whole job at 260. One host cannot show why: its executors share
   a page cache, and nothing there grows with the square of the machines. Where does the time go, and what is left of that after votes on ranges, one scan and shared files?
2. Do the reduces of machines with 8 cores reach 80% of a capped disk's speed, with blocks of the target's size? One host has no disk that can be capped.

## Where the time went

Four sites of 50 one-core workers, 101 GB, before any change: 49.6 and 50.0 s with splits of 128 MiB, and 84.6 s with splits of 5.6 MB and 4,000 partitions. The parts are site a's, from Spark's event log.

| Seconds | Large splits | Small splits | Cause |
|---|---|---|---|
| Until a machine's first batch ends | 10.7 | 8.6 | Every executor took the stripes' sample: 120 windows, each about ten calls in a row to HDFS, all machines at the same DataNode at once |
| The same, with partitions that need slices | 19.3 | | Then the slices' sample too. At the target it has 4,002 windows, not 198, so by arithmetic it would have taken three minutes |
| The other maps | 11 | 18 | A local map of 128 MiB takes 0.6 s |
| Their tail | 6 | 2 | The last splits lie on slow machines, and one that is read through the tunnel takes 2 to 4 s |
| The first reduces | 8.5 | 47 | 192,000 and 3.9 million blocks, each about 0.5 ms of two machines and their tunnels |

The sample also made every first run slow, so that the stage was withdrawn for one of smaller batches, and of more blocks.
**Wrong guess:** we expected the driver, which keeps an attempt for each map and stripe. It used a third of a core. On one host the sample had taken 10 ms.

## Samples

| Option | Verdict |
|---|---|
| The client samples, and puts the starts into the specification | It has no access to the input, and verifiers of released receipts would reject the field |
| Every executor samples, with many reads at once | A worker was two thirds busy meanwhile, so this wins a third. The NameNode's calls still grow with the machines |
| The driver reads the windows, and hands their bytes out | 23 MB for each executor, and 512 MB for slices |
| One machine samples for all | One bad core would spoil every map of its site |
| **Three machines sample, 16 files at a time; the others get what two found alike** | Only this was built. The first map ends after 2.0 s for 19.3, with both samples |

Two machines that are wrong alike now make their whole site faulty for that job. Sites share no sample. A job in child JVMs still samples in each, one window at a time.

## Files on machines of one core

| Option | Verdict |
|---|---|
| Leave the output to the machine's next Spark task | Spark may give the core to a takeover or another job for good, and all that waits is then computed again |
| **The run takes further batches of its host** | It stops when blocks are large, memory is full, or any other stage waits. Spark's surplus tasks run empty, 40 ms each |

A reduce of small splits fetched 302 blocks for 1,930, and the reduces took 25 s for 47. What is left is a request to each of 50 machines for each of a core's 40 reduces. At the target a core has half a reduce.

## A wait of 30 s

On machines of 8 cores one map stood still for 30 s, in both jobs without a cap. A task and its read-ahead each asked whether the store was slow, while other tasks changed the answer. So each
left a block to the other, until the thread's idle time ran out. They now share one answer. With one core the answer cannot change in between.

## The tail: batches were tied to the first host by name

With those changes 4 x 50 took 37.4 and 37.9 s, and the maps still ended with 4 to 14 s of idle machines. We had blamed slow machines and the tunnel, as the first table does. **That was wrong.**
A batch of several maps is local only at the host that they share, and each map went to the first of its hosts, which the store sorts by name. With two copies the first machine so had twice its share
tied to it, and the last none. With three copies it is three times. The model of Spark's scheduling in our tests had not shown it.

Each map now goes to the one of its hosts that has the fewest. The maps of the four sites ended after 15, 15, 16 and 20 s, for 18, 21, 22 and 26, and the job took 29.7 and 30.7 s.
The two runs before those, just after a restart and with empty page caches, took 52.1 and 43.0 s. We did not trace the second.

## Disks

The reduces reached 49% of a capped disk's speed at first, though most disks were busy: their read-ahead was 8 MB. With Linux's usual 128 KB it was 67%, and the disks idled for the last 4 s
of 25, while every core reduced its last slice. With half the heap, and so about twice the slices, it was 82 and 84%. That run also had a faster kernel, and the two were not told apart.

## Tiny maps

In a profile of 90,154 maps of 4 KB, 31% of the tasks' time went into judging the same file's head and checking the same chunk again. A batch now keeps both, but a preparation judges each head anew.
That was not timed by itself.

## What is left

The aims were 0.4 and 0.25 times the release's time. We reached 0.58 and 0.61.

| Of 30 s with large splits | Seconds |
|---|---|
| The client, the binding and the receipt | 2.5 |
| Until the first map has ended | 3 |
| The maps, on cores that also run a DataNode, a tunnel and the JIT | 9 |
| The tail of the slowest site | 3 to 8 |
| The reduces: 7.6 for each core, each with a request to all 50 machines | 7 |

- Small splits spend 29 s in 40 reduces for each core. One Spark task would have to fetch several adjacent partitions at once.
- With a site dark, a killed worker at each other site costs 1.32 times the time, and a paused one 1.72, where 1.2 is wanted. A pause takes 8 s to notice, which is much of so short a job.
  In both runs, one site's maps whose set-aside records were lost took up to 9 s each. Why is not known.
