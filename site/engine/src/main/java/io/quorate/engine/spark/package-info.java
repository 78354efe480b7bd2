/**
 * Runs stages through Spark's own scheduler and shuffle. It calls only Spark's public and developer APIs, and only
 * those whose signatures are the same in Scala 2.12 and 2.13. The exceptions are {@code SparkPorts} and
 * {@code ExecutorEviction}, which the engine can run without.
 */
package io.quorate.engine.spark;
