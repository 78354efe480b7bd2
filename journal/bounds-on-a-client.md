# What a client, or a loss of all output, can make a site keep

Date: 2027-01-05
Status: in use
Problem: a client with `submit` could fill a coordinator's heap, and so could a site that lost all its output or said so.
Options: lower the limits that the register checks; limit each call; let each site queue or refuse by the size of its own heap.
Result: limits that follow from the heap, and turns for restoring. No attack below leaves more than 230 MB in a heap of 1 GiB.

## How we knew

[The bounds on a peer](bounds-on-a-peer.md) left these two holes open. We attacked a lab of four sites with a small client that calls the sites
directly, and read the live heap with `jcmd`. Each figure is from one run. The host was busy, with a load of about 50 on 32 cores.

| Attack | Before | After |
|---|---|---|
| 600 offers of one job, each naming 5,000 other files that were never uploaded | 1,031 MB, and the offers did not return | 62 MB |
| 32 surveys at once of a folder of 150,000 files | 942 MB | 38 MB |
| Up to 800 jobs of 24,000 parameters end, while the stores of the two standbys are full | 778 and 857 MB | 103 and 111 MB |
| Then a holder loses all its output | Not run | 65 MB; all was restored within a minute of healing the stores |
| 32 questions at once about manifests of a million files | Answered in 36 s; 253 MB | Refused in 5 s; 24 MB |
| 288 jobs of a million tasks | Not run | Refused |
| 288 jobs of 90,910 tasks and 24,000 parameters | Not run | 22 were taken, and the queue was full; 175 to 229 MB |

The simulation shows that a task which has run takes 1,112 bytes. So one job of a million tasks, which the register allows, never fitted the default
heap, and neither did a dozen jobs of the target's size, which the queue would have begun together.

It also showed two more things that a liar could do. One message with 56 full batches of its votes held the core thread for up to 1.6 s. And votes that
were scattered over padded batches made the answer to a request of 12 KB into 11,251 pages of 12 GB. A correct site sends one batch of its own in a
message, so more are now dropped, and an answer hands on at most 16 MiB of other sites' votes.

## Options

**Lower `Limits`.** Those decide which receipts are valid, so all sites must share them for ever. A site with a large heap could then not run a large job.

**Limit each call.** The transport does, but a call of 100 bytes can name a folder of a million files, and a job outlives its call.

**Go by the heap** (chosen). `QueueLimits` derives the room for tasks, specifications and names from it, and `ManifestCache` the room for one long list of files.
A job that fits alone waits for room, so 288 jobs of the target's size are still accepted. The share for tasks is small because a site must follow what its peers
begin, or two sites could wait for each other for ever. The price is that a job of over 174,762 tasks now needs a larger heap, though one of twice that would have fitted alone.

For lost output we considered believing a peer's loss only slowly. That would slow down the repair of a real loss, and a site that lost its own disk had the same
problem. Instead a job may now rest while it waits for its turn or its next try, so only the jobs that are being copied or recomputed stay in memory.

## Wrong guesses

- We expected many of the largest manifests to be the easiest attack. The former code survived it; listings and missing shipped files were far worse.
- It takes no liar to keep every job in memory. A standby with a full store failed to copy each small output, and a job with a failure never rested.
- Our first test of the lost output passed on the former code, because the liar's honest core promised to restore half of the jobs itself.
