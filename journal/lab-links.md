# Four providers on one host

All figures here were measured on a shared 32-core host that was busy with other builds and labs (load 20 to 110). Trust the
CPU times and the ratios more than the wall times.

## The links

The lab has to delay, limit, count and silently cut the traffic between sites, on any Linux machine, without root, with
several labs at once.

| Option | Verdict |
|---|---|
| Network namespaces and `netem` | The most faithful: real lost packets, real retransmission timers. It needs root, or user namespaces, which many hosts forbid. Not built |
| Delay inside the coordinator | Cheap, but the traffic bound would be counted by the code that it is meant to check, without TLS or framing. Not built |
| A TCP relay in a process of its own | **Chosen** |

The relay uses blocking threads, four for each connection. A lab has some dozens of connections, so a selector would save
little, and its timeouts are whole milliseconds, where `parkNanos` is much finer. All connections in a direction queue on one
`Wire`, which knows when it is next free; that single number gives the bandwidth, its sharing, and each piece's time of arrival.

| Asked for: 80 ms, 200 Mbit/s | Measured | Relay's CPU |
|---|---|---|
| Round trip of one byte, 50 times | median 80.9 ms, 80.7 to 81.5 | |
| The same during a bulk transfer, 20 times | median 86.1 ms | |
| 100 MB on one connection | 200.0 Mbit/s | 0.10 cores |
| 100 MB on four connections | 200.0 Mbit/s together | 0.09 cores |
| 600 MB on a client's link | 1,540 Mbit/s, which is its 8 MiB window | 0.34 cores |
| Idle for 2 s | | too little to count |

### What a cut is

A relay that discarded bytes would corrupt the stream after healing, which no real network does, and one that closed the connection
would tell the sites of an outage that they are meant to find out for themselves. So a cut holds everything back, even the end of
a stream, and senders block when their window is full.

The relay is kinder than a real cut in one way: TCP backs off during an outage, and may take many seconds to notice a healing,
where the relay resumes at once. The lab therefore cannot show that peer links recover quickly from TCP's back-off.

For a one-way cut, the literal model is to stop every byte in one direction. But TLS handshakes and HTTP/2's acknowledgements flow
against the messages, so within seconds that is a two-way cut, and tests nothing new. The case worth testing is a site that hears
and is not heard. Sites only send on connections that they opened, so a one-way cut stops those connections whole, and leaves
the others alone.

### Counting

The counts live in a memory-mapped file. They survive a SIGKILL of the relay without any flushing, and `lab status` reads them
without asking it. The first demo reported that 0 kB had crossed: founding a federation cleared old files, the counts among them,
after the relay had mapped the file. The relay's own tests could not see that; reading the demo's output did.

## Addresses without races

Asking the kernel for a free port and handing it to a child is a race, and the port lies in the range that outgoing connections
draw from. Instead a lab takes one of 254 blocks, each with 64 ports below that range and the addresses 127.block.x.y. Binding the
block's first port is the claim, and the relay holds it while the lab is up. A lab whose block was taken while it was down moves to
another; we checked that by holding the port, and its committed job was still there.

HDFS needed more than an address to listen on. The NameNode knows a DataNode or a reader by the address that it calls from, and
on loopback that is 127.0.0.1 whatever the destination. A small socket factory binds each machine's own address. With it, a
site's two DataNodes counted 174 of 191 and 148 of 173 reads as local.

## Finding every process

An engine outlives its coordinator by design, and executors are grandchildren, so neither pid files nor the tree of parents
finds everything. Matching names would kill other labs. Each process that the lab starts leads its own session, and is recorded
with its start time; whatever it starts stays in that session after it dies. Ctrl-C during the demo, with nine processes up, left none.

## Faults from inside

Orders are files, which a node lists whenever it could obey one. A socket to each process was the alternative, but executors come
and go, and an order must also hold for those that start later. Files also make `--count` exact across processes: the
n-th hit belongs to whoever creates the n-th ticket.

The lies wrap the honest core and rewrite its effects with the site's own key. So production code has one seam for all of them,
and a lie keeps up with the protocol instead of being a second implementation.

A random flip would be wrong here: with small outputs two machines would now and then flip the same bit, outvote the truth,
and fail a test with nothing to mend. So the bit follows from the machine's number in the lab.

The first run of every fault against a real job (128 MB, 61 tasks, embedded engines with 3 cores, one run each; 3.1 s without a fault)
gave the right bytes every time:

| Fault at an active site | Seconds | Attempts at a, b, c, d |
|---|---|---|
| A flip in the last map | 4.0 | 64, 61, 1, 0 |
| A flip in a stored segment, or a stored part | 3.5 | 62, 61, 0, 0 |
| A flip in a partial total | 3.0 | 63, 62, 0, 0 |
| Every map corrupt | 3.3 | 151, 61, 61, 0 |
| Equivocating | 3.0 | 61, 61, 0, 0 |
| Echoing a peer that flips a bit | 3.2 | 0, 63, 62, 1 |
| Withholding, stalling or trickling | 11.5 to 12.0 | a third site ran all 61 |
| Forging, at the *standby* d | 3.6 | 72, 77, 61, 0 |

The last line was a surprise. A standby that invents votes and disputes cannot change the result, but it made a third site run the
whole job.

We had expected to hit "the middle of a job" by submitting and then striking. A job of this size computes for about a second and a
command takes half of one to start, so several such runs struck a job that had already been voted on. Hence `--round`, `--task`
and `stall`, which wait for the moment inside the node.

## Starting fast

| Until ready | Seconds |
|---|---|
| 4 sites, embedded | 5 to 8 |
| 4 sites, three with 2 workers and three with HDFS | 14.5 |
| On two shared CPUs: 4 sites, embedded | 28 |
| On two shared CPUs: 7 sites, embedded (3.7 GiB resident after a small job) | 52 |
| On two shared CPUs: 4 sites with 2 workers | 86 |

It is nearly all JVMs loading and compiling classes. CPU seconds until a Spark master is alive, two runs each:

| Flags | CPU s | |
|---|---|---|
| Both compilers | 6.8, 6.8 | |
| The first compiler only | 3.2, 2.9 | **Chosen** for masters, workers, the relay and short commands, which mostly wait |
| That, and a class-data archive | 1.7, 1.7 | Not used: making the archive cost 12 CPU s, and every build makes it stale |

The archive would pay where many labs start from one build on few cores, and is the next thing to try if the tests grow too slow.
