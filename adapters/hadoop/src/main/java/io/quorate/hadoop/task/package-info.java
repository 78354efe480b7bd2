/** Runs the tasks of a Hadoop job. Hadoop's own jars are shipped with each job, so nothing in here outlives one. */
package io.quorate.hadoop.task;
