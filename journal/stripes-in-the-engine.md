# Stripes in the job API, the kernel and the engine

Date: 2027-01-05
Status: Stands. The speed that we aimed for was missed. [The scan is cheaper since](a-cheaper-scan.md).
Problem: A site must compute only some stripes of a job, cheaply, with results that depend neither on the number of stripes nor on which share a scan.
Options: A stripe key of 64 bits or of any bytes; a run with composite partitions, or rounds for each stripe; testing each line as it comes, or in batches.
Result: The last round's key is the stripe key, and only maps are shared. The scan costs 0.28 of a run, so half of the lines cost 0.78 and a sixth 0.44, where we wanted 0.55 and 0.27.

## The declaration

A number of 64 bits would be the cheapest stripe key. But a netting set has 122 bits, so the hot set would share its stripe with all that bank's other sets
in the currency. And nothing would tie the number's order to that of the output. So the stripe key is the last round's key, or its first fields, and that round has no function.
One check, of every emitted key against its stripe, then proves both that equal keys meet and that the parts are in order.

The check cannot see state in a reducer. The last round is where authors keep a running total or a top ten, so there each key gets a new reducer, in one stripe as in six.
That costs sort 3% of its CPU. A middle round with one partition is refused for the same reason.

Invalid lines must be counted in one place. A separate test of validity would parse each kept line twice, so `ValidatingMapper` splits the mapper's own parse from its emit.
Validating every line costs 0.16 of a run, and the cuts allow for it.

## The cuts

Equal shares give a hot key's stripe its neighbours too, and minimising the largest stripe leaves others empty. We minimise the sum of the squares, over about 200 places in a sample of 512 windows.
It takes 10 ms in each executor, with the input in memory. Shares of the intermediate bytes, on 800 MiB, with 10% allowed for validation (it is 15% now):

| Night | Stripes 0 to 5, % |
|---|---|
| Ordinary | 18.6, 18.0, 17.7, 17.8, 17.3, 10.6 |
| Quarter-end | 11.2, 30.2, 16.6, 16.6, 16.1, 9.3 |
| Storm (stripe 1 has the repeated line) | 15.6, 3.0, 22.3, 22.6, 22.6, 13.8 |

## The engine

Treating a set of stripes as one ordinary job with more partitions would have been the least code. But a round would then wait for all of its stripes, including one that is never asked to reduce.
So the planner keeps rounds for each stripe, and a scan for each set. Below the planner a job still looks ordinary.

A hang or a dead JVM cannot be laid to one stripe. So no failure is reported from a shared scan: its stripes part, and each maps alone. That repeats the maps, but only in a job that is about to fail.

## What it costs

One embedded engine with four cores, an ordinary night of 4 GiB, and the median of five jobs. The host was busy, so only the ratios count.

| Stripes run | Settlement, core-s | Of the whole | Sort (1 GiB) |
|---|---|---|---|
| The job before it declared stripes | 12.1 | 1 | 1 |
| In one stripe | 12.3 | 1.02 | 1.03 |
| All six | 14.0 | 1.16 | 1.07 |
| Three | 9.4 to 9.5 | 0.78 | 0.60 |
| One | 5.4 | 0.44 | 0.26 |
| The one that validates | 6.3 | 0.52 | |
| None, by extrapolation | 3.4 | 0.28 | |

Of that 0.28, the stripe key and the search are 0.08, [the check of the input](input-against-a-writer.md) 0.07, finding the line ends 0.05, reading 0.025, and Spark and the compiler the rest.
Four sites therefore use 1.56 times the CPU of two. On one host it shows as 1.95, since the same code takes a quarter longer when all of its processors are busy.

What we tried, in nanoseconds for each line of the input. These are the kernel's maps alone, which take 155 without stripes:

| | A sixth | Half |
|---|---|---|
| Each line tested as it comes | 86 | 147 |
| Line ends gathered into words, without a branch for each line | 81 | 149 |
| A batch's stripes found first | 79 | 136 |
| A binary search of the bounds | 77 | 133 |
| The kept lines picked in a loop of their own | 71 | 126 |
| Not kept: the search in vector instructions | 70 | 127 |
| Not kept: copying the line ends in bulk | 74 | 126 |

## Wrong guesses

We took the scan for 0.13 of a run, from a prototype, and expected the mispredicted branch to be most of a skipped line's cost. It is the plain number of instructions:
the key takes 14 ns and the search 7, where the whole parse takes 40. And we forgot that every site pays Spark's cost for every map, however little the map keeps.
