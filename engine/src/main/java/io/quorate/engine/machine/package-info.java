/**
 * What runs on a machine: the kernel's tasks under a time limit, probes, rehearsals and the steps of a survey.
 * Nothing here knows Spark.
 */
package io.quorate.engine.machine;
