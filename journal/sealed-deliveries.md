# How does a night come to be what the banks have sent?

A model tried the system as a new consortium would. A bank had nothing to run, and the role that could upload could read every statement. Half a file and yesterday's file were settled.
One bank wrote both reports of a payment of nine billion, and it settled too. If two banks each missed a different site, `adopt` refused the night. Two earlier rounds had tried to tell such files by their text.

So a bank now signs each file, sites sign for what they have checked, and a close in the register lists the files. [The guide](../docs/guide/deliveries.md) says how it works; this page says why.

## The seal

| Question | Turned down | Chosen |
|---|---|---|
| What the serial counts | The bank's files of the night. Two of its machines then take the same number for different files, and a repeat needs local state | The files of one name. A seal follows from the file and from what the sites list, so any machine can repeat a delivery |
| How a part is checked | By a digest that the sender gives with it. A wrong part then shows only at the end, and could overwrite a good one after the site has signed | The seal lists the parts' digests, 32 bytes for 256 MiB. Any machine can take any part, twice or in any order |
| Who says that the signer is that bank | The federation's file. A revoked client loses its bank there, and old acknowledgements would stop verifying | The sites: the digest that they sign covers the signer |
| Who checks the totals | Receivers, which would put a job's code into a site's own processes | The statements job counts them again, under the vote |
| What a duplicate is | Any digest seen before. A file sent for the wrong night could then never be sent for the right one | The digest of a file that has payments, and was neither replaced nor withdrawn by the close. At first a correction freed it too, and a trial settled one file's payments in two nights |

## The bytes

The client compresses, and a site stores the frames as they came, after it has decoded and hashed them. Compressing again at each site would cost three times as much as decoding.
One file of a made-up night, 40 MiB, by the thread's CPU time on a host with a load of 130; the last of three rounds:

| zstd level | Frame | Ratio | Compress, MB/s | Decode, MB/s |
|---|---|---|---|---|
| -1 | 256 KiB | 1.46 | 241 | 865 |
| 1 | 64 KiB | 2.37 | 232 | 663 |
| **1** | **256 KiB** | 2.38 | 216 | 703 |
| 1 | 1 MiB | 2.39 | 206 | 698 |
| 3 | 256 KiB | 2.24 | 72 | 332 |
| 3 | 1 MiB | 2.36 | 81 | 475 |

The guess was that level 3 and large frames would save a tenth. They save nothing: most of a line is random digits. A frame of 256 KiB is one message, and a sample decodes little that it does not need.
A stored part says its frames' size, so that can change.

Sending to four sites from one stream would tie all to the slowest, and compressing for each costs four times the CPU. Each site has its own threads, which share a cache of the latest frames.

## Where the bytes go

| Option | Why not |
|---|---|
| Through the coordinator | 60 TB through one process, the one with the key. A site of one machine does it all the same, since it has no other |
| The executors' plugin | Executors come and go, run jobs' code, and have no transport |
| **A receiver on each machine** | Chosen. It shares only the store with its coordinator: a mark says that a seal is admitted, another that its parts are joined |

The first plan guarded those marks with the store's key. But whoever can forge one can also damage the parts a moment later, and a replaced key would have voided them. Without it a receiver needs no secret at all.
Seals are in the store and not in the journal, so a site that has lost its journal still knows them, and one that has lost its store does not claim them.

## The close

A close that sites merely keep could differ between them, so it is a name in the register. That alone lets a file be acknowledged while a close without it is bound.
So n-f sites first sign that the close names all that they hold, and take no new file from then on. The first version let such a site go on to take the files of the close that it had signed.
With two closes under way, the other could then be bound without that file. Now it waits for the decision. The price is that a broken-off close must be finished.

## Reading a night

| Question | Turned down | Chosen |
|---|---|---|
| How tasks read frames | A case in each of hashing, sampling, reading and repair | The store shows a night as a folder of plain files. Nothing above it has changed |
| How `adopt` binds | What 2f+1 sites list, which has withdrawn files and late corrections in it | The client makes the manifest from the closes, and the sites sign for it as for a derived dataset |
| How a map knows the sealer | A field of the manifest, a call in the API, and a part in the kept maps' key | The path, `sealed=BANK/NAME`, which all three have already. A plain folder of that name gets the same rule |
| How a receipt names a missing bank | The specification, whose digest every vote and kept layout covers | The job's request. Sites refuse one that differs from its datasets |
| How holes are filled | Site to site, against the traffic budget. Through the client's disk | Frame by frame through the client's memory. The receiving site checks them, so the client need not |

A replacement gets a path of its own, `NAME~2`. With one path for both, a correction would have changed the bytes under a dataset that is bound.

## Measured

On a lab of four sites at 80 ms, on a host with a load of over 150, once each: a file of 15 MiB that the sites had already took 2.3 s from the command's start, and so did a new one of 2.4 MiB. Most of that is the JVM's start and about ten round trips.
Forty banks, twenty at a time, delivered 198 MiB in 17 s. **Whether one client fills 10 Gbit/s has not been measured.** By the table, its 750 MB/s for four sites take 3.5 cores to compress, beside the check, the hashing and TLS.

By reading, the site's bound on calls would have hung up on half-sent parts in turn, had forty banks each sent eight to one machine. So beyond sixteen parts a receiver takes only each client's first.

## What stands in the way

[keeping-sealed-files.md](keeping-sealed-files.md) has later measurements, and how `adopt` came to read nothing.

- Splits do not follow parts, so a map that spans two reads one of them from another machine.
- A site notices rot in a part only when a job, a repeated `adopt` or a repeated delivery reads it.
- Listing a night read three small things for each file, one after the other, until [fast-deliveries.md](fast-deliveries.md).
