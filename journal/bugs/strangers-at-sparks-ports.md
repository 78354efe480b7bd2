# A stranger at Spark's ports could fill the logs and 2 GB of buffers

## How it showed

Fifty calls without the secret, at each of a site's four ports, each left a stack trace in a log. A request that claimed to have 1 GiB was buffered as it came.

The review of commit 4742309 found it admitted in the documents.

## The cause

Spark looks for its secret only in a whole request. Release 0.1.0 had a filter for that. It read Spark's private fields, and so [went with our own scheduler](../spark-stages.md).

## The fix

The filter is back, as `HandshakeFilter`, and now also limits calls, connections and the log. `SparkPorts` fits it, and is the only class that uses Spark's internals.
The old filter kept the engine from starting on a Spark whose fields differed. This one warns and steps aside, so it ties the engine to no version.

Spark's refusals are dropped by a mark on the thread that handles a stranger's call. Silencing or throttling Spark's logger would have hidden real errors too.

## The test

In `SecurityIT`: `refusalsAtSparksPortsDoNotFillTheLogs`, `theEnginesSparkPortsHangUpOnAStrangersHugeRequest`, and `theEnginesSparkPortsHangUpOnAnythingButAHandshake`, which
is the test of 0.1.0. `SparkVersionsIT` attacks three versions of Spark and the embedded engine. `HandshakeFilterTest` has the limits on time and connections.

## What it costs

The engine no longer uses only Spark's public calls: `SparkApiIT` now passes over `SparkPorts`, `HandshakeFilter` and `Strangers`, and over no other class.
A new version of Spark may rename a field, and then runs unguarded. Nothing is added to a connection after its handshake. [security.md](../../docs/operating/security.md#what-a-stranger-gets-from-sparks-ports) lists what the filter does not cover.
