# Votes outweighed small maps

## How it showed

With no fault, settlement of 260 MiB in splits of 256 KB sent 3.7% of its intermediate data between the sites. A word count of 128 MiB with default options sent 11.5%.
The promise is 1%. A review of the system from outside reported it, on running processes.

## The cause

Every split was a map, and every map was voted on in each stripe, for about 650 bytes. So the traffic followed how the input was cut, and not its size.
A small job's output was also copied to a third site if that fitted the floor of 256 KB, which can be far above 1%.

## The fix

- The client [joins consecutive splits](../../docs/internals/protocol.md#joined-splits) of a built-in job into one map, until a vote covers about 1 MiB of input. The specification had a field for that already. The rules of voting are as they were.
- The third copy is paid for out of the 1% alone, after room for all votes.

One vote for a group of separate tasks would also serve prepared maps and combiners. It was not tried: pledges, tries, disputes and reruns are all by task, and would all have changed.

The settlement job now has 366 tasks and not 6,240, and sends 0.45%. The word count still sends 10%: it has 0.7 MB of intermediate data, and the smallest job of all costs over 50 KB.
[The protocol](../../docs/internals/protocol.md#the-smallest-job-that-keeps-to-1) has the least cost, the measurements, and the size from which 1% holds.

## The tests

`JoinedSplitsTest` in `client` checks the number of votes. `RandomLayoutsTest` compares joined maps with naive programs.
`EconomyIT` counts the links' bytes. `TrafficScenarioTest` covers the third copy and the stated size.

## What it costs

- The protocol's version is 6, so sites and clients must be upgraded together.
- Slow code on small splits has fewer tasks to spread over the cores, and a dispute runs a whole joined map again. `--separate-splits` gives the former tasks.
- A correction of a job with joined splits maps the changed file's neighbours again, and all later files if the number of splits changes.
- A small job's output has f+1 copies and not 2f+1. If a signer lies about its copy, one is left until the audit has noticed.
- A failure names the first split of its map, and says how many follow.

## What remains

- The client knows the size of the input, and not what the maps will write. A job whose maps hand on under a tenth of their input can still have under 100 KB a task. So can one with many partitions.
- Prepared maps are not joined, since they are computed as the files arrive.
- Nor are a user's. We built that, with a new mapper, number and folder for each split, and took it out again. A tester saw that a child JVM clears `/tmp`, static fields and the
  JVM's settings only after a task, so `cat >> /tmp/batch; sort /tmp/batch` would repeat lines at every site alike. `JoinedSplitsTest.aUsersJobHasATaskForEverySplit` guards against that.
- After a fault, copies of lost parts and damaged input may still use the floor.
- The register takes 20 to 45 KB of every job. Its votes go from each site to each site in two rounds.
