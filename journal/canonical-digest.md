# A digest that every site computes alike

## The problem

Two sites run a task with different memory, cores and disks, and must get the same 32 bytes. If anything incidental leaks in, every
task is disputed. If anything that matters is left out, a flipped bit is certified. Earlier systems hashed the output file, which
is sorted by key only; in the prototype, changing Hadoop's sort buffer changed the order of values, and so the bytes.

## What is hashed

| Option | Cost for a 50-byte record (prototype figures) | Verdict |
|---|---|---|
| XOR or sum of the records' hashes | not measured | Can be forged, and under XOR a pair of equal records vanishes |
| A lattice multiset hash, like LtHash | 2,600 ns | Sound, but five times our budget for a whole line |
| Sort by partition, key and value, then SHA-256 | 88 to 242 ns | **Chosen** |

Sorting wins for a second reason. A multiset hash would let maps agree while reducers still saw values in different orders, and
then disagreed. We have to sort anyway; sorting the values too is nearly free, since it happens only where keys tie.

Each segment is hashed on its own, and the task's digest is a hash of those digests and the counters (`CanonicalDigests` draws the
layouts). So when a map is replaced, the engine can see which partitions really changed. Empty segments are left out: with 4,000
partitions and tiny splits, nearly all are. A test pins two digests that were computed by a separate script from the drawn layouts.

## Combiners

Hadoop runs a combiner at every spill, so its output depends on memory. We considered three rules.

- *Demand an associative, commutative combiner and run it anywhere.* One floating-point sum breaks the demand, and the job then
  disagrees with itself only between sites of different sizes: the worst kind of bug to find.
- *Run it on fixed windows of emitted records.* Repeatable, but it makes the digest depend on the order of emission.
- *Run it once for each key, in the last merge.* **Chosen.** It sees the whole multiset, in order.

A combiner returns exactly one value, so its output needs no second sort, and it is skipped for a lone value, which is nearly every
key of the main job. The property tests use a combiner that is neither associative nor commutative.

The price is that records are buffered and spilled uncombined. Word count on Zipf-distributed text costs 31 core-seconds per GB (one
warm run, busy machine), two thirds of it after the mapper has finished: sorting and combining repeats. Counting *identical* pairs in the sort buffer would
be invisible to jobs and should remove much of that. It was built later: see [kernel-speed.md](kernel-speed.md).

## No gap between the digest and the use

A piece of a segment is checksummed (CRC-32C) and then hashed, from the same 64 KiB buffer. A flip before the checksum changes the
hash, and the task loses its vote; a flip after it fails the reducer's check. In the other order, a flip between the two would pass both.
The reducer checks each piece where it lands, and checks all of them before the job's reducer is even constructed, so damage cannot
turn into an exception of the job's. Pieces are numbered and the last is marked, so a lost or doubled one shows. That a whole segment
is missing only the engine can know, and its blocks have checks of their own for that.

## Failures

A failure is voted on, so it needs a canonical digest too: the exception's class, and the class, method and line of the job's own
frames. Messages hold paths and the JDK's changing wording, and JDK frames differ between versions. Three cases needed more:

- A failing static initialiser throws one error at its first use in a JVM and another ever after. They count as one.
- A stack overflows at a different frame each time, so only its class counts.
- The JIT drops the trace of an exception that is thrown often. Engines run with `-XX:-OmitStackTraceInFastThrow`.

We first cut a trace at the kernel's outermost frame, to drop the engine's. A test showed that this keeps foreign frames whenever
the kernel's package appears further down the stack; the cut is now at the innermost place where the kernel called the job.

The harder half is what must *not* be voted. A full disk surfaces inside `emit`, under the job's frames, and the job may wrap it, or
swallow it and finish with records missing. No exception type survives that. So the kernel notes its own trouble before it throws
(`Blame`), and noted trouble ends the task whatever the job did with it.

A review found the opposite mistake. Every `VirtualMachineError` but a stack overflow counted as the machine's trouble, so a job
that threw `InternalError` stalled instead of failing. Only lack of memory is excepted now: a machine's own internal error would
still have to repeat at f+1 sites, from the same lines of the job.

## Ranges for sorted output

Every map of every site must cut the keys at the same places, with no exchange. Each process runs the job's mapper on the same 8 KiB
windows, 32 for each partition (512 to 16,384 in all), chosen from the files' lengths alone. A sampling round of its own would read less,
but would be one more thing to vote on and wait for. The sample is dropped when a task runs again, since it may be what was wrong.

Our first windows lay wholly inside equal stretches of the input, so bytes near a stretch's edge were seldom drawn. On 512 equal, sorted
files, the first and last of 16 parts came out at 2.8 and 3.0 MB against a mean of 1.4. Windows now wrap around their stretch. Sorting
2 GB of payments into 64 partitions, the largest is 1.08 times the mean. Keys that are equal, or alike for 4 KiB, still share a partition.
