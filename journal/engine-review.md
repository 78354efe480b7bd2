# A hostile reading of the faster engine

Status: What it says of the planner, editions and sheaves is superseded by [spark-stages](spark-stages.md). The code is in the history, at `d44eaab`.

A bug that is the same at every site defeats the vote, and speed work is where such bugs come from. So all that changed in the kernel,
the engine, the store and the benchmark after `d7483b5` was read for a wrong answer, and then for hangs. No wrong answer was found.

## Defects

Each was first shown by a test that failed.

| Finding | Measured | Cause | Fix |
|---|---|---|---|
| On a site of twenty machines or more, a task that failed late was never reported. One that killed its JVM late took machine after machine | Still going after 30 runs on 30 simulated machines; now 2 | A failure counts only when no other run is under way. Once the first run had ended, its backup was late and alone, and got a backup in turn. The tests had ten machines, which allow one backup at a time | A backup gets none (`9f53311`) |
| A rehearsal held a core that the planner counted as free, and nothing could stop it | A scene whose fetch was not answered never returned | Scenes ran unwatched and ignored cancellation | The driver cancels a scene when its machine gets real work, and it ends with its current task (`1d70c22`) |

A scene that gave way counts as played. Playing it again would warm the machine better, but a busy site with short gaps would then rehearse
for ever. Real work can still wait for one of a scene's tasks, on one core.

No test had run a job beside a rehearsal, though that is the default in service. The cluster's fault tests now do.

## What held

- **Settlement**, against the rule written anew in Python with regular expressions and unbounded integers. Six inputs of 230,000 to 350,000
  lines had mutated bytes, lines at and over the limit, storms, and sums of 70 bits. They ran in 1, 63, 64, 257 and 4,000 partitions,
  with 64 MiB and with 100 KB of memory. All 60 results were right, and memory changed no digest.
- **The sorter and the counting of short pairs**, against plain lists. The 120 jobs had binary keys that differ only in trailing zeros or
  at the table's length limits; most had a combiner that depends on order. At three sizes of memory all 360 results were right.
- **Calls in place of Spark's scheduler**, on three machines that were rehearsing, with over 2,000 maps and 130 partitions. An executor was
  killed, one was paused, and the driver was paused and killed, each in a job of its own. Every result was right.
- **The smaller trailers.** The segment digest that they lost was never compared with anything. What a reduce consumed is its edition, and
  a block's framing covers the job, the bundle, the partition and its own end. So a missing, stale or doubled segment is found, in a sheaf too.
- **Parts that are named before they are read back.** Every attempt's name has a nonce, so a wrong one neither replaces nor deletes a good copy,
  and whoever finds two copies reads both.

## A paused holder of an edition

A large edition is fetched through Spark's broadcast, perhaps from another executor. If that one has just been paused, the fetch waits for
Spark's own timeouts, up to two minutes, and not for the planner's six seconds. A backup covers that on large sites.

That was first only read. It was then shown with 1,100 maps on two executors of a busy host: one ran a reduce and was paused, and the other was given the next. Spark picks
a holder at random, and the reduce took 30.3, 30.1, 0.06 and 0.05 s. Sending every edition from the driver would end that, but put a copy for each machine on the
driver's link in every job. So an executor asks the driver only after 2 s (`Editions`), and the same trial took 2.2 s once and under 0.2 s four times.

## A second reading: slices, sheaves, digits and the sandbox

It covered `kernel`, `jobs`, `store` and `engine` from `b5db5bb` to `e9b786d`, and the sandbox. It found no wrong answer. It found three defects, all in the sandbox;
each has a test in `SandboxTest` that failed first.

| Defect | Why | Mended by |
|---|---|---|
| At a site that ran as root, a job had the right to write `/proc/sys/kernel/core_pattern`, which names a program that the kernel runs outside the sandbox. Only the right was tested | That takes root's user ID and no capability, and bubblewrap leaves `/proc/sys` writable | It is mounted read-only |
| Keys or state deep inside a writable folder, such as the store, were covered only by their path. A job could rename a folder above them and kill its engine, and the next engine would see them. This was read, and not run | The mounts are worked out anew at each start, from paths that a job could change | A site with any of the sandbox's paths inside a writable one does not start. The archive's layout has none |
| A coordinator that is a container's first process never finished stopping, if the sandbox's process died before the engine, as it does on Ctrl-C | The engine was taken for our own child, which Java reaps. It is a grandchild, and stayed a zombie that counted as running | Once the sandbox's process is gone, the engine is known by its command line, as an adopted one is |

What held:

- **The sliced sort and the merge**, against a sort of strings (`SlicedSortTest`). Each of 1,500 seeds draws 2 to 90,000 segments, their order of arrival, common starts of up to 17,000 bytes, hot keys,
  records that are 99% one pair, and records longer than a page. It is read with three sizes of memory, from 100 KB to 512 MiB. All were right, with slices from 257 segments on and again from 65.
  Four bugs were planted in `SlicedSort`, and each failed at least 8 of the 16 seeds that the build runs.
- **Sheaves through Spark's transfer service and the gate** (`SparkBlocksTest`): empty, tiny, of many buffers, overfull, and with a file that has vanished; under plain authentication, SASL's encryption and both AES
  ciphers, and once under TLS. Netty's leak detector, at its strictest, reported nothing in that run. Failure and cancellation in the middle of a send were only read.
- **The parser**: every pair of neighbouring bytes in a word of digits, and every byte at every place of amounts of 1 to 25 digits, against the regular expression.
- **A host without user namespaces**, played by a `bwrap` that refuses: `OperatingIT` passes and skips its two tests of the sandbox. `SandboxTest` passes as an ordinary user, and skips where it must.

What remains:

- The coordinator reads the engine's `control` file from the scratch folder, where a job could leave a pipe or a link to `/dev/zero`. By reading, that blocks or ends the coordinator and reveals nothing; a job can kill it anyway.
- A slice is a copy made after the pieces' checksums, as the batches before it were. A bit that flips there gives one site a wrong digest, and only the vote catches it.
