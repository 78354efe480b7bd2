package io.quorate.engine.model;

import io.quorate.protocol.model.TaskLayout;
import io.quorate.protocol.wire.Specification;
import java.io.Serializable;

/**
 * A job, from its opening to its closing.
 *
 * @param serial is new each time a job is opened, so that nothing left from an earlier opening is taken for its own
 */
public record JobHandle(int serial, String id, Specification specification, String datasetRoot)
        implements Serializable {
    public TaskLayout layout() {
        return new TaskLayout(specification);
    }
}
