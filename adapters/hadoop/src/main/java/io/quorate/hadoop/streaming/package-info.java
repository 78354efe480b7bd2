/**
 * Runs shell commands as a job's mapper, combiner and reducer. Start with {@code StreamingJob}.
 *
 * <p>A command that fails unnoticed does so at every site, and its output would be certified. So {@code Shell} watches
 * every stage of every pipeline. {@code Stages} finds them, and refuses any command in which it cannot be sure to find all.
 */
package io.quorate.hadoop.streaming;
