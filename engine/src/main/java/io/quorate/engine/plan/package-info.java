/**
 * Decides what runs next, where, and which output of each task is current. Pure: no Spark, clock,
 * thread, disk or socket. Start with {@link io.quorate.engine.plan.Planner}.
 */
package io.quorate.engine.plan;
