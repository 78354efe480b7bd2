/**
 * What runs on a machine: the kernel's tasks under a time limit, probes, warm-ups and the steps of hashing a dataset.
 * Nothing here knows Spark.
 */
package io.quorate.engine.task;
