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
