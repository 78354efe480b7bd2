/**
 * Decides which stages Spark is given, and which attempt of each task the next round reads. It uses no Spark, clock
 * or I/O; the package {@code spark} does what it decides.
 *
 * <p>A <em>stage</em> is some tasks of one round, submitted together. Unless the round is the last, it writes one
 * shuffle. A <em>batch</em> is the tasks of a stage that one Spark task runs in a row. A <em>run</em> is one attempt by
 * Spark at a batch, and has Spark's ID for that attempt.
 */
package io.quorate.engine.plan;
