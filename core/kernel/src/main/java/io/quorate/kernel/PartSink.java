package io.quorate.kernel;

import java.io.IOException;

/** Takes what a task of the last round writes. */
@FunctionalInterface
public interface PartSink {
    /** The folder of all that is emitted without one. */
    String TOP = "";

    /** Appends to the task's file in that folder. Every machine makes the same calls. */
    void write(String folder, byte[] bytes, int offset, int length) throws IOException;
}
