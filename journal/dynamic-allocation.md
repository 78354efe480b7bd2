# A site that gives its executors back

Date: 2027-01-05
Status: Built, and off by default. Run on standalone clusters of two machines with Spark 4.3.
Problem: A site held all its machines all day for one nightly job, and its readiness rested on probes of those machines.
Options: Keep one executor; call a site without executors ready; count released machines, and take one executor now and then to probe it.
Result: The third. Starting executors costs an active site 8.6 s and a standby 7.2 s, on a busy host.

## Readiness

Keeping one executor is `minExecutors = 1`, and remains the provider's choice. Calling an empty site ready without evidence would hide a dead cluster at a
standby until the night when it is needed.

So the engine goes on announcing a machine whose executor Spark has released. The protocol's rules for readiness, quarantine and the order of sites are unchanged.
Every ten minutes the engine takes one executor, which is probed like any other. Whenever it needs an executor and gets none for a minute, it forgets
the released machines. In a lab with both times set to 20 s, an idle site said that it was not ready 39 s after its workers were killed.

Spark adds executors only for tasks that find no core, and its allocation manager overwrites a direct request. So the engine asks by running a Spark job of one more task than
there are cores, whose tasks only wait. The same job fetches a second machine when the first is quarantined, fails its probes, or must be avoided.

Three other things assumed that executors come before work:

- Batches were sized for the live cores, of which there are none. They are now sized for the most that the site has had.
- A stage that avoids a machine names the other executors, and so never used one that came later. It is now withdrawn when a quarter more could run it.
- Warming up an executor that will be released is wasted, and is skipped.

The default number of partitions depends only on the input's size, so it needed nothing.

## No takeover from a site that is starting

A site could claim that it is starting, and a standby could then wait longer. But a liar would claim it too, so the extra wait would need a bound that each
federation chooses. `timing.allowance` is already that bound, so the protocol is unchanged, and the operators raise it. Silence is timed separately.
With the default of 8 s, three jobs on 1 GB had no takeover, although one active site started without executors and took 5 to 7 s longer. That margin is too thin to rely on.

## The cost

`bench/run allocation --size 2G --cores 4`: one lab in which only site d has dynamic allocation, and no executor when a run begins. Three runs of each in turn, every
answer checked, at a load average of 30 to 70 on 32 cores ([all figures](../testing/bench/results/allocation.txt)).

| | Executors kept: s | Given back: s | Core-seconds a GB |
|---|---|---|---|
| An active site, no fault | 3.4 (2.9 to 4.2) | 12.0 (10.6 to 12.1) | 10.3 against 23.2 |
| The standby, when a site goes dark in place of its last vote | 7.3 (5.8 to 7.5) | 14.5 (14.4 to 16.5) | 14.2 against 25.4 |

The difference includes Spark's wait of a second before it asks, the JVM's start, the first probe, and code that is not yet compiled. These were not timed apart.
Spark doubles its request every second, so 250 executors should take 8 s to ask for. That was not run, nor was YARN.

## A wrong guess

A task that had to avoid the only live executor was expected to hang unless the engine asked for another. Without the request, the test still passed. Probably the stage was
withdrawn and submitted again in a tight loop, which Spark took for a backlog. The request stays, since it also gives the wait an end.
