# Attacking a running site

Status: The filter on Spark's ports went with our scheduler ([spark-stages](spark-stages.md)). The rest holds. The code is in the history, at `d44eaab`.

Figures are from single runs on a shared, busy 32-core machine, over loopback. The result is in [docs/security.md](../docs/operating/security.md).

## What was open

The attacks in `SecurityIT` were written after reading the code, and then run against the code as it was (`05396ee`). Six of ten got through.

| Attack | Before |
|---|---|
| A stranger opens 1,500 connections and says nothing | The coordinator had 1,647 files open |
| 50 handshakes with a wrong key, and 50 malformed requests | 113 KB of stack traces in the log |
| A client with `read` sends eight lookups padded to 16 MB with unknown groups | Answered; the test took 33 s |
| A delivery holds a link to a folder outside the store | Adopted |
| The Spark master's page, in the lab | Offered anyone a button to kill the engine |
| A later federation's file says `faults = 0` | The site started with it |

Reading found more. An address in a site's `.pub` file was copied into the federation's file unescaped, so it could carry a whole client
with the role `operate`. All clients and the console shared one lane to the core thread, so one reader could have every other call refused. A wait for a
decision outlived its call by a minute. `List` copied the whole register into a send buffer. The engine's control port gave a thread to each stranger, and a
manifest of any size was parsed whole. Roles, signatures, replay and the secrets held.

A wrong guess: I expected the padded lookups to end the coordinator for lack of memory, and wrote that into the test. Empty groups were simply answered, and
groups with a number in each only stalled it.

## Who makes room

| When a limit is reached | |
|---|---|
| Refuse the newcomer | 512 idle sockets then shut every member out, for the price of renewing them twice a minute |
| Close the oldest handshake | A member needs two round trips, 160 ms; 3,200 connections a second push it out |
| Admit only the addresses in the federation's file | Clients have none, and sites sit behind translators |
| **Close the oldest of the address that has most** | A flood from one address meets only itself |

These were argued; only the last was built. gRPC tells of a connection only after its handshake, so the count is taken in Netty's accepting channel.
That meant giving the server its own NIO threads in place of gRPC's shared ones. The alternative was gRPC's internal negotiator interface.

## A client's memory

gRPC has one message size for a whole server, and peers need 16 MiB. An interceptor sees a request only when it is whole, so it cannot see the cheapest attack:
many requests that each lack their last byte. A second port for clients would have had its own size, and cost every operator a firewall rule.
A stream tracer does see bytes as they arrive, so each call is charged there. An excess closes the connection and not the call,
because a call may be closed only by its handler's thread. No correct client comes near those limits. Limits that a correct one can reach, such as
calls at once, answer `UNAVAILABLE` instead.

A call keeps its place until its handler returns, not until it is cancelled. That bounds threads without a fixed pool, in which handlers
that wait for the core's answers could have starved the very threads that deliver them.

### Many clients

The limits were for each client, so enough of them added up to any heap. All now draw on one budget, a quarter of the heap. Equal fixed shares would
have given each of a hundred clients less than one upload's window, and first come, first served would let a flood keep everyone out. So, as with handshakes,
whoever holds most gives way. Peers are outside the budget, and keep their own limits.

Twenty clients each left twenty offers of 3 MB unfinished. I expected the old code to run out of heap, and the first version of the test, which read the heap,
*passed* on it. gRPC keeps such requests in direct buffers, and the log showed that all 1,038 MB of those had been used up, which peers' messages need too.
The test now adds up the calls that the site still holds: 579 MB on the old code, and at most the budget of 256 MiB now.

## The assembler of the federation's file

The guide said that whoever assembles the file gains nothing by it. That held at the founding, where `init` refuses retired keys. It did not hold later.
With a routine change, an assembler could list three keys of its own as three sites' *retired* ones, and a forged outcome's digest as decided. Every fingerprint
would match, every site would start, and the only sign would be "(1 retired)" in a table. One party could then sign a receipt.

Having each site sign the file would close that, at the price of a ceremony for every new client, and of a dark site blocking a revocation. Instead each site keeps the
last file and checks the step from it (`Succession`). Going back is allowed, because the guide's way out of a refused key change is the former file.

## Links

Links were followed so that a delivery could live on another disk. I considered trusting those in the store's top folder, which only the operator
should write to. But nothing says who writes there, and a mount does the same job, so the rule is the plain one: a link must end inside the store.

## Spark's ports

A first probe showed that Spark's secret guards only calls. We left that to Spark and the firewall, and wrote that a transfer's number was all that protected it. A second probe sent
every kind of request, without the secret, to a running site on Spark 4.3.0. It found that guess unfounded, and two worse things:

| A stranger sends | The driver's port for calls | A block manager, the driver's or an executor's |
|---|---|---|
| A call, an upload, a request for a merged block | Refused, with a stack trace | The same |
| A request for a chunk or a stream | **Serves any file shipped with `spark.files`**, by its name | Looks the number up. By its code, it then refuses any connection but the transfer's own |
| A failure that answers nothing | Logs the stranger's words | The same |
| The start of a frame of 2 GB | **Buffers it: 968 MiB, and then the direct memory is gone** | The same; the executor held all 1,000 MiB that were sent |

| Option | |
|---|---|
| Spark's TLS with client certificates | Closes all of it, but needs an authority for each site, and encrypts every shuffled byte. Not built |
| Checks in our shuffle manager and endpoints | They are never reached: all of the above happens before them |
| **A handler of ours on each new connection, until the handshake is done** | Chosen. It reads three private fields, and then takes itself out, so fetches pay nothing |

With the gate, each of those closes the connection, except a call, which Spark takes for a failed handshake. We found no hook earlier than the plugin's, so the first moments of a port stay open.

The master's and workers' pages cannot be turned off. I first gave them Spark's token filter with no key, expecting it to refuse
everyone, and the master failed to start. With a random key, master and worker answer 403.

## Can the tests fail?

Besides the run against the old code, each guard was taken out in a copy, and its test failed.

## What it costs

Nothing here lies on a task's path, but votes and uploads now pass other network threads and a parser that counts. Labs of the code before and after were started
in turn, three of each (embedded, 2 cores a site, links of 4 Gbit/s, a load of 25 to 60). Seconds, from the command line; the last answer of each lab was checked:

| | Before | After |
|---|---|---|
| The main job on 256 MiB, the median of a lab's three warm runs | 2.47, 2.44, 2.81 | 2.31, 2.33, 2.99 |
| `put` of 200 MiB | 11.9, 12.1, 12.6 | 11.9, 12.0, 13.1 |

The difference is within the noise.

## Two limits that refused correct users

A second reading asked of each limit whether it could cost a correct user more than time. Two could, and a test of each failed before its repair.

- **The reserve refused a job's code.** A submit must get its jar to a quorum, so one dark site and one correct site with under 1 GiB free stopped every
  job with a new jar, however little it would write. Blobs may now take three quarters of the reserve. Exempting them altogether would let a client fill the disk with jars.
- **The 17th `get` could give up.** Each has eight downloads, a site allows a client 128, and a part was asked for again for only 15 s, which is less than large parts hold
  their places. The refusal is now marked, and `get` goes on asking for ten minutes. A higher limit would only have moved the edge, and without an end a liar could hold
  a `get` whose other holders are down.
