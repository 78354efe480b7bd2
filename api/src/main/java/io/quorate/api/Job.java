package io.quorate.api;

/**
 * A map and one or more reduce rounds. An implementation is a public class with a public constructor
 * that takes no arguments.
 *
 * <p>Several sites run every task and compare the results, so all of a job's code must be
 * deterministic: no clocks, unseeded randomness, identity hashes or state that outlives a task.
 */
public interface Job {
    /**
     * Called when the job is submitted, and again in every process that runs its tasks.
     *
     * @throws IllegalArgumentException if a parameter is wrong; the submitter sees the message
     */
    Plan plan(Parameters parameters);
}
