# What breaks first between 250 and 1,000 machines a site?

Date: 2027-01-10
Status: Stands.
Problem: The exchange and the one queue had run on 100 machines. The simulated nights still had the constants of Spark's shuffle, and no slow machine.
Options: Run the real planner and the real exchange apart, each with stand-ins for the other; then put what many machines have measured into the simulated night.
Result: Slow machines broke the targets first, at 250 already: one wave of reduces takes as long as its slowest machine. Such machines are now left out of it. The driver's thread for messages is next, at about 40% in a takeover.

All figures are single runs on a busy host, JDK 25 but for the simulation. No real executor, Spark or network was involved, and planner and exchange were not run together.

## The simulated nights

`testing/scripts/simulate-night "4 sites" "dark at"`, and with `--tenfold`. Site a goes dark as its last task ends. With slow machines, two in a hundred at every site have a third of their speed, and one is dead.

| Seconds | Sound machines | Slow ones, before | Slow ones, left out of the reduces | Target |
|---|---|---|---|---|
| 60 TB from files | 349 | 486 | 377 | 420 |
| 60 TB prepared | 66 | 179 | 68 | 90 |
| 600 TB from files | not run | not run | 924 | 1,200 |

The constants come from four sites of 16 one-core workers: a scan takes 6.4 core-seconds a GB with hashing and HDFS, a reduce 7.6 for each GB stored, and a takeover's map 0.25 s for a stripe of a split.
Outputs are stored in 0.65 of their size, and set-aside records in 0.17 of the input's. A machine's exchange has 44 GB. The model still assumes that Spark, HDFS and the driver cost nothing, that partitions are equal,
and that the engine knows every slow machine. It makes no second attempts, and its slow machines' set-aside records are sorted anywhere.

At the target a site's 2,000 reduces take 25 s on 4,000 cores. A second attempt starts after 38 s and ends after 63, where the slow machine needs 75, so speculation cannot mend this.
A job's own record of slow machines is gone when its maps were prepared. The number of maps that each machine made is not, so `Laggards` goes by that. It misses a machine whose disk hid its slow core during the scan.

**By this model early copies do not pay at the target from files.** A machine has 26 GB of outputs, 20 of set-aside records and 26 of copies, so it spills 34 GB where it would spill 8. If reads and writes share the disk, that lengthens the scan by 26 s,
and saves at most the 20 s of network that the reduces' own 25 s could have hidden. They pay where the night is prepared, where memory holds them, or where the network costs a core, as on the machines that we had. No run has compared the two on such a disk.

## The planner

`testing/scripts/simulate-night --planner MACHINES`. Every heartbeat, tick, plan for copies, list of holders and share is asked for, and one message in 20 is really serialised. At 1,000 machines the night is tenfold.

| Machines | Maps | The planner's thread, s | Writing answers, s | Reading messages, s | Of simulated s | The first two in a takeover's maps | Lists, MB | Longest step, s | Heap, MB |
|---|---|---|---|---|---|---|---|---|---|
| 250 | 90,000 | 9 | 5 | 18 | 515 | 3.7 of 23 s | 16 | 0.8 | 365 |
| 500 | 180,000 | 20 | 9 | 32 | 515 | 6.2 of 23 s | 57 | 1.4 | 660 |
| 1,000 | 900,000 | 65 | 24 | 97 | 1,008 | 21 of 57 s | 234 | 2.2 | 2,627 |

The lists of holders grow with the square of the machines, and cost 3 s in all at 1,000. I had expected them to break first, and left them. The reports that the planner counts here are smaller than real ones, and Spark's own cost for a message is left out.

One fault was found by arithmetic on this shape. An idle machine asks once a second, and the first to ask would have taken the reduces of homes that had not asked yet, if those had copied under half of their input. A home with free cores now keeps them.

## The exchange

`SiteBenchmark FOLDER HOLDERS OUTPUTS 3`: real exchanges on the loopback, of which three read, since one JVM cannot have a socket for each pair. A partition has 90,000 cells of 450 bytes.

| Nanoseconds a cell | Pull | Copy early | Read the copy |
|---|---|---|---|
| 250 holders | 1,660 | 990 | 105 |
| 1,000 holders | 2,920 | 1,370 | 300 |

Nothing fails. A holder that serves 1,000 readers at once has not been tried.
