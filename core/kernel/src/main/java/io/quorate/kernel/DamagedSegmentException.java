package io.quorate.kernel;

import java.io.IOException;

/** A segment did not arrive as its task made it. No code of the job has seen the damaged piece. */
public final class DamagedSegmentException extends IOException {
    private static final long serialVersionUID = 1;

    private final int upstreamTask;

    DamagedSegmentException(int upstreamTask, String problem) {
        super("the segment from task " + upstreamTask + " is damaged: " + problem);
        this.upstreamTask = upstreamTask;
    }

    public int upstreamTask() {
        return upstreamTask;
    }
}
