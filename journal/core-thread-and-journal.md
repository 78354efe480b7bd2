# The core thread, the journal and the engine's supervisor

Figures are from a shared 32-core development machine with a virtual disk, whose syncs are faster than many real ones.

## One thread, one sync for each turn

A site must not send what it could forget. The simplest rule that guarantees it: one thread hands the core a batch of
events, commits every change in one transaction, and only then releases messages, commands and answers. Answers to
mere lookups wait too, or a client could see a decision that a crash then takes back.

The alternative is to sync on a second thread while the core goes on, which needs every effect tagged with the
commit that it depends on. It was not built, because the sync turned out to be small next to an 80 ms round trip, and
batching makes a slow disk pay once for all that arrived during its last sync:

| Entries of 100 bytes in one commit (WAL, `synchronous=FULL`) | Median | 99th percentile | For each entry |
|---|---|---|---|
| 1 | 0.14 ms | 0.38 ms | 140 µs |
| 10 | 0.18 ms | 0.46 ms | 18 µs |
| 100 | 0.60 ms | 3.1 ms | 6 µs |
| 1,000 | 4.9 ms | 15 ms | 5 µs |

Reading 242,200 entries back at start took 0.27 s. A turn with nothing to save does not touch the disk.

When a commit fails, the core already believes what the disk does not hold, and there is no way to take it back. The
process halts, and leaves its engine running. SQLite does not checksum its pages, so each entry carries a CRC-32C: a
flipped bit in a saved vote would otherwise make an honest site contradict itself. A damaged journal stops the start,
and the operator moves it away; nothing is deleted automatically.

## Whose turn is it

With one queue, a flooding peer delays everyone. Serving sources in turn, a message each, is not enough either: a liar
can send messages that each take a hundred signature checks. So each source (a peer, the engine, the store, the clients)
has a lane, and the lane that has used the least of the core thread's *time* goes next. A single message cannot be
interrupted, so the core must bound the work that one can cause.

## Paused or only busy

A paused engine should start a takeover within seconds, and a busy one should not; both fail to answer pings. One
time-out cannot serve both, so the supervisor also reads the process's CPU time, which a stopped process never adds to.

| No answer, and the process... | The core is told after | The engine is replaced after |
|---|---|---|
| uses no CPU time | 2 s | 30 s |
| uses some | 15 s | 120 s |

Telling the core is cheap and can be undone; replacing the engine throws away all its finished tasks, hence the gap.
In the supervisor's test a SIGSTOP was reported after 2.4 s, and the same engine was attached again 0.1 s after SIGCONT.

A restarted coordinator finds its engine by a marker on the command line. A file with the process ID was the first
idea, but it is missing if the coordinator dies just after the launch, and stale on an old disk, where it may name a
stranger that the supervisor would then kill.

## What restarts cost

The settlement job in the lab: four sites of 2 cores, 80 ms links, one fault at the active site `a` about 3 s after the
command starts. Seconds from command to verified receipt, one run each, with the machine's load average near 30.
Every result equalled the generator's answer.

| Fault | Embedded, 2 GB | Two workers, 1 GB | Takeover |
|---|---|---|---|
| None | 7.1 | 5.2 | no |
| Coordinator killed and restarted at once | 9.5 | 9.4 | no |
| Engine killed | 12.2 | 9.4 | yes |
| Engine paused | 13.8 | 10.0 | yes |
| Coordinator paused | 13.3 | | yes |
| Journal's disk full | | 12.8 | yes |
| Site killed | 12.4 | | yes |
| Site cut | 11.6 | | yes |
| One of two machines killed | | 8.3 | no |
| One of two machines paused | | 14.5 | yes |

In 220 s of three clients submitting 128 MB jobs through 25 such faults (with old disks, and four times all
coordinators killed at once), all 103 jobs committed the right bytes: median 3.5 s, slowest 9.5 s. An idle link carried
146 bytes a second each way, TLS included.

Starting a coordinator is mostly loading and compiling classes. From launch to caught up, on two cores that other
work shared, three runs each:

| JVM | Wall s | CPU s |
|---|---|---|
| As it is | 3.0 to 4.4 | 3.5 to 4.6 |
| Later compilation (`CompileThresholdScaling=5`) | 3.2 to 4.8 | 3.6 to 3.8 |
| First compiler only (`TieredStopAtLevel=1`) | 2.8 to 3.1 | 2.6 to 2.9 |
| A class-data archive of an earlier run | 2.1 to 3.2 | 2.3 to 2.8 |

None was adopted. The first compiler alone gives up the processor's SHA instructions, and a coordinator hashes uploads
and output; an archive must be remade for every build, for about a second. With all four sites squeezed on to the
same two cores and a job running, a restart took 8.9 and 10.5 s (the lab's own command included), and a standby took over.
