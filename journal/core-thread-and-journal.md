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
