package io.quorate.engine.model;

import java.io.Serializable;

/**
 * What a machine found when it tested whether it can run a task.
 *
 * @param description what is wrong with the machine; empty if nothing is
 */
public record ProbeResult(Finding finding, String description) implements Serializable {
    public enum Finding {
        PASSED,
        FAILED,
        /** A new executor would not even start. */
        SCRATCH_UNWRITABLE,
        /** The executor relies on files that are gone, such as jobs' jars, so only a new one is safe. */
        SCRATCH_DELETED
    }
}
