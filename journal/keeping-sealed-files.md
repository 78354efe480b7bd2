# Who keeps a sealed file, and what does it cost?

An acknowledged file was at 2f+1 sites, and nobody counted it until a dataset had it. A site that had lost it was `ready`, so operators who replaced three disks in turn, each time by the book, could lose it.
No night could be removed but by hand at each site, and every site read each file again to adopt it. [sealed-deliveries.md](sealed-deliveries.md) has the rest of the design.

## Who brings a lost file back

| Option | Why not |
|---|---|
| The site fetches it from a peer | A night's input is three times its intermediate data, and the sites may send each other 1% of that. Any useful allowance breaks that promise, and the bytes would pass through two coordinators |
| The receivers fetch it from each other | The same traffic, and they would need a key that other sites trust |
| **The site says `needs input`, and a client carries it** | Chosen. It is the rule for datasets, so an operator has one state and one command |

The first sketch was the first option, with 16 GiB a day for each peer. It was dropped before any code, on reading the promise again.

## How a site knows what it has signed for

| Option | Why not |
|---|---|
| A name in the register for each file | Some thousand decisions a night, kept for ever |
| Its journal | It may be lost with the store |
| Whatever its peers list, at all times | A site that is slower than two others would be unready during every delivery |
| **Its peers' lists, at a start or after a loss** | Chosen. Later it compares its store only with what it had before |

With up to f sites lying or wiped, f+1 others hold an acknowledged file, and each lists it or is silent. So one site's word is no loss while all others answer, and a liar cannot keep a site unready with a seal of a refused delivery.
The price: a site cannot tell a file that it has missed from one that it has lost. If it starts while a holder is down, it needs both.

The count is in the coordinator and not in `protocol`, since seals are in the store, and the core reads no store. So the simulation does not cover it; `SealWatchTest` does, with three peers over TLS.

## Removing a night

Deleting a night with its last dataset was turned down. A night that was adopted without a late bank is often adopted again, and that bank's acknowledged files would be gone.
A call to each site was turned down too: a site that was down would count the files as lost, and a bank could fill the night again. So it is a name in the register, under the rules of any removal.

A file that went to a mistyped night must be able to go to the right one once that night is removed. So a removal forgets the payments that no close has listed, and only those.

## `adopt` reads nothing

A receiver has every chunk's SHA-256, and keeps it in the part. A task checks chunks against an index under the site's key, which a receiver lacks.

| Who makes the index | Why not |
|---|---|
| A survey, from the bytes | As it was: a whole read, and two SHA-256s of each byte |
| The coordinator, when it signs | 30 GB of digests a night through one process |
| Nobody: the seal's digests of its parts vouch for them | A seal in the store would be believed without its signature |
| **The first task that reads the file**, from the parts' tables | Chosen. It names the index only if the digests add up to the manifest's |

By reading, a site on an HDFS without `synconclose` also waited 45 s before it signed for a sealed night, as for files that others had written. Receivers sync, so that wait is gone.

One file of 458 MiB, which takes 193 MiB in a store. Four embedded sites, on six cores of a host with a load of over 100, so only the engines' CPU seconds mean anything:

| | Sealed | Plain |
|---|---|---|
| `adopt`, four sites, once. The sealed one came first, on cold engines | 2.0 | 4.3 |
| A repeated `adopt`, which reads all | 9.4 | |
| Settlement at two sites, three runs after a first | 6.2, 5.2, 5.5 | 4.3, 3.6, 4.4 |

So decoding and a SHA-256 cost a scan about 1.6 core-seconds a GB, and it reads 42% of the bytes. **A sealed night has not been scanned on many machines.**

## What a delivery takes

A lab of four sites at 80 ms, with the client on four cores, on a host with a load of 40 to 90. The limit is the larger of six round trips and the four compressed copies at 10 Gbit/s.

| Input | Limit | Took | The client's CPU |
|---|---|---|---|
| 20 lines | 0.5 s | 2.8, 2.0 s | 3.2, 2.9 s |
| One file of 229 MiB | 0.5 s | 7.9, 6.4 s | 9.9, 8.7 s |
| One file of 1.1 GiB | 1.6 s | 14.3, 8.7 s | 24, 22 s |
| 1,000 files of 73 KiB, at first | 0.5 s | 64 s | 35 s |
| The same, 24 files at once on one connection | 0.5 s | 36 s | 32 s |

The small files were the worst gap: five round trips each, eight at a time. Now a new one takes four. A trial with 32 at once, and no bound on those being sent, took 25 s; but 32 is all that a site allows a client, and each upload is charged a whole window.
The rest is the sites' 25 to 35 ms of CPU a file, over half of it in the kernel: each of five small writes synced every folder above it. The mark of an admission is now not synced; that was not timed.

The guess was that the second compiler, which takes 30% of the client's CPU for 1.1 GiB, could be told to do less. Two sets of the coordinator's options saved 0.5 s of CPU on 20 lines and nothing on the large file, and were not kept.

## What stands in the way

[fast-deliveries.md](fast-deliveries.md) has what was done about this later.

- **One client does not fill 10 Gbit/s on four cores.** From the two sizes, a further GB costs it 13 to 15 core-seconds on this host, so 750 MB/s would take about ten cores. It checks a whole file before it sends a byte.
- A file of up to 256 MiB is one part, so one thread compresses it and one connection carries it. Smaller parts would be spread over machines, and a split of 128 MiB would no longer be local.
- Small files need calls that take many seals at once, and one sync for all of them.

## Duplicates that no refill carries

The marks of a removed night's files were in the stores alone, and went with them. [settling-bytes-once.md](settling-bytes-once.md) has the mend.
