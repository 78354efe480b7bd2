# What a scan sets aside

Date: 2027-01-08
Status: Stands.
Problem: A takeover read all input again for a sixth of its pairs: 0.56 to 0.60 core-seconds a GB in the kernel, beside the reading and its check.
Options: Offsets of lines; pairs as they are emitted; pairs by partition; sorted pairs.
Result: Pairs as they are emitted, in checksummed pieces. A takeover's maps cost 0.11 to 0.12, and a site writes 142 MB more for each GB.

[The measurements](batches-in-the-kernel.md#how-it-was-measured) are of the kernel alone.

| Option | Verdict |
|---|---|
| Each line's offset and stripe | Still reads the input. A prototype's takeover cost 1.45 for 1.95, on a slower machine |
| Pairs as emitted | Chosen. The prototype's cost 0.50. They take one piece of memory for each stripe, and no code of the job runs for them, so a stripe that is only set aside cannot fail another |
| Pairs by partition | The prototype's cost 0.23, with fixed widths too. It needs the task's sorting memory, and reduces that digest maps |
| Sorted pairs | That is a third replica in all but name |

The first piece carries the bounds of range partitions, and the last the counters, the tally and the stripes' starts. So no sample is needed later. Slices use the process's sample if it has one.

A checksum for each piece was not enough. Two attempts may emit in different orders, and their pieces have the same task, stripe and numbers. The last piece therefore covers all earlier checksums.

## Storms

| Design | Outcome |
|---|---|
| Compare each pair with the one before | Not built: the generator spreads a storm evenly, as a bank's retries would be |
| A table of 256 recent pairs while writing, and each copy emitted again later | Nothing filled up. But the storm's stripe took 0.27 to take over, twice an ordinary one, since the copies made the collector hash every other pair too |
| Take copies out of a full block if one is among its first 32 pairs, and hand their count to the collector | 0.13. A test then showed a storm that never came first in its block |
| The same, with one block in 32 searched whole, and each after one that had many | Chosen |
