# One build on each provider's Spark

Date: 2027-01-05
Status: Built. Kubernetes is documented and untried.
Problem: The archive's Spark went ahead of the cluster's, so only a master of that very version would do. A provider's Spark has other versions of libraries that the engine uses.
Options: Spark's jars first; relocating our libraries; a class loader of our own; our libraries first.
Result: Ours first. One build gave equal digests on Spark 3.5, 4.0, 4.1, 4.2 and 4.3, and ran on YARN with 3.5 and 4.3.

## Whose libraries

| Option | Verdict |
|---|---|
| Spark's first, as `spark-submit` has it | Not built. Spark 3.5 has Guava 14 and protobuf 2.5, which lack what the engine calls. Its decoders are older too, and a decoder decides what a damaged file yields, so honest sites could dispute |
| Relocate ours into one jar | Not built. zstd and LZ4 find their native code by class name, so the two that matter cannot be relocated |
| A class loader of our own | Not built. Spark deserialises tasks and creates plugins through its own loader, so every class that crosses would need a bridge |
| Ours first | Built. 15 libraries go ahead of Spark's. Spark 3.5 has its own relocated Guava and protobuf, and the other libraries have stayed compatible |

`engine/pom.xml` lists the 15, and `SparkApiIT` fails if the engine uses one that is not listed. The rest of the archive's jars form a Spark home of their own, so the
default and a provider's Spark are one mechanism. The price is that a provider's Spark runs with libraries newer than it was built for. A plugin of the provider's that needs protobuf 2.5 would fail.

Hadoop's client is ours too. The coordinator reads and writes the same store with that client, and our tests of syncs and renames have run only on it.
Spark 3.5, built for Hadoop 3.3.4, reached YARN through it.

**What can still differ.** Spark, Scala, Netty and logging are the provider's. They move pieces that have checksums, into a reduce that sorts them, so they change no digest.
Each Spark also starts its executors with its own `--add-opens` and `--add-modules`. A job that reaches into the JDK's private fields may so work at one site and fail at
another. That is a dispute, never a wrong answer.

## Public calls

`private[spark]` is public in bytecode, so a list of classes is not enough: `SparkContext.env` would pass. `SparkApiIT` asks the Scala signatures in each version's jars about every
class, call and override. It found nothing private in 3.5.10, 4.0.5 or 4.3.0. No signature shows the three conventions that [spark-stages](spark-stages.md) names.

## The pages

We believed that the stages showed, since the event log named them. In the real UI, nearly every stage that wrote a shuffle was *skipped*, with no time and no size. The next round's Spark job
began while the last one's empty final task still ran. It so shared the finished stage's ID, and Spark's listener overwrote that stage's record. A stage now waits for that task, which took 5 to 200 ms on a crowded host.

| For the input's size | Verdict |
|---|---|
| Spark's column "Input" | `InputMetrics.incBytesRead` is private |
| A named accumulator | Public, but it shows only on a stage's own page, and every task would carry it |
| The stage's name | Built. The driver reads the manifest for it, and only if the UI or the event log is on |

## What went wrong

- `spark.executor.minMemoryOverhead` does not exist in 3.5. With `memoryOverhead`, YARN gave 3,072 MB to an executor with a heap of 1 GB and two cores, on both versions.
- With the UI on, Spark 3.5 on YARN needs YARN's proxy jar. A distribution has it, and our assembled installation did not.
- A master of another version only logs an error, and the driver waits. No public call tells a master's version, so `site check` reads it from the master's page.

## What has been run

| What | Where |
|---|---|
| Standalone Spark 3.5.10 (with HDFS), 4.0.5 and 4.3.0 in one federation: the main job through a corrupt map and a lost machine, child JVMs, the UI and the history server | `SparkVersionsIT`, in `.ci/run` |
| Spark 3.5.9 and 4.3.0 on Hadoop 3.5.0's ResourceManager and two NodeManagers on one host: child JVMs, and the main job through a corrupt map and a lost NodeManager | `testing/scripts/yarn/run` in the source, by hand |
| Dynamic allocation, the shuffle service and speculation, on the archive's own Spark, standalone | `DynamicAllocationIT` and the engine's tests |
| The main job without faults on standalone 4.1.4 and 4.2.1, and from the archive in the sandbox on 3.5.10 | Once, by hand |
| The archive's own Spark, standalone | The build's tests; [separate machines](../docs/internals/separate-machines.md) |

`testing/scripts/check-systemd` has run the unit under Debian 12's systemd 252, in a container.
