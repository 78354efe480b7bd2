# Why does a takeover leave half of the cores idle?

Date: 2027-01-10
Status: Stands, but [opening a batch slowed its holder](a-takeover-without-a-tail.md). It changes what [one-scan](one-scan.md) left for a slow holder.
Problem: [At full size](the-exchange-on-many-machines.md#four-sites-the-night-ends-in-207-times-the-limit) a takeover's 90,330 maps took 13 to 34 s, for about 5 s of work on each worker.
Options: Fewer messages; move a late holder's records; let others read its input; share a stripe between standbys; begin beside the site's own work.
Result: The first and the third. On paper, a holder at a third of its speed costs under 10 s for 16.5.

## The causes

| Cause | How we know |
|---|---|
| **A tail.** Records tie a map to one machine, and machines differ | On 8 workers, each with its full load, the fastest needed 4 s and the slowest 11.5, at up to 50% of stolen time. A map took 4.7 ms, and the disks were hardly waited for |
| **A cliff.** One late map, or being overtaken in any earlier round, cost a machine all its records. Its 900 maps then read 8 GB, half of the remote reads from that very machine | By reading the code. It fits the machine that read 0.9 GB where the others read 0.3, but no trace confirms it |
| **Round trips.** A batch had 15 maps, or 70 ms of work, and its thread waited for the driver every 20 ms | Counted: about 40,000 messages a site, through one thread |

The driver's and the coordinator's work for each map was our first suspect, and is not the cause. In a lab with 20,000 maps of 32 KB in large batches, a takeover's maps ended in 1.2 to 1.5 s.
Nor did the reduces begin late: `explain` showed when the first of them *ended*.

## The changes

- A batch covers 1 GiB of input, and the watching thread reports its maps ten times a second while the next one runs. That leaves under a quarter of the batches, and no wait but at a batch's end. It was not timed alone.
- No machine loses its records for being slow. `LateHolders` *opens* the batches of a holder that will end late: a core with nothing else to do may run one from its own copy of the input, while the holder goes on. A wrong guess so costs only idle time.
  With 20 machines on paper, and one at a third of its speed, the maps take under 10 s, where they took 16.5.

A map takes 25 times as long from its input as from its records. So this helps against a few slow machines among many, and little if a third of the site is slow.

On four sites of 16 workers, with [early copies](../docs/internals/exchange.md) too, a takeover took 17 s, in one run. Its maps took 13.5 s: about 8 with busy cores, most of that in sending, and 5 in which the others relieved a machine at 42% of their speed.
Half of the machines ended at 12.8 s and the last at 13.7. What stands in the way is the bytes that cross the network. They could leave during the scan, but a map's digest would then have to be gathered from all the homes of its records.

## What was not built

| Option | Why not |
|---|---|
| Send a late holder's records to an idle machine | On that network, sending a map's 260 KB costs the holder 4 ms, and making the map 4.7. A lost vote would also have two suspects |
| Share one lost stripe between two standbys | A map's digest covers all partitions, so both would run every map. The last round reads all reduces, whose outputs may not cross sites, so one would run those all as well. And after an early loss every survivor has a stripe already |
| Begin beside the site's own reduces | Those keep the cores 85% busy, and the worst moment to lose a site is after them. It also [lets a liar slow a site](takeover-rules.md#what-was-tried) |
| Read records ahead from the disk | Workers waited for the disk 1% of that time |
| Shorten the way from the last task to the receipt | It took 0.45 s on the cluster: three one-way delays to agree, one for the statement, three for the register, and the syncs that each needs |
