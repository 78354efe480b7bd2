/** The Hadoop that a driver sees: it turns each submitted job into a step, on the submitter's machine. */
package io.quorate.hadoop.driver;
