package io.quorate.hadoop.task;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Collects messages, and passes only whole ones on. A job's stack may overflow in the middle of a message, and the report of
 * that failure must not be read as the message's remainder.
 */
final class MessageBuffer extends ByteArrayOutputStream {
    private final OutputStream pipe;
    private int wholeBytes;

    MessageBuffer(OutputStream pipe) {
        this.pipe = pipe;
    }

    /** Drops any message that was begun and not ended. */
    void beginMessage() {
        count = wholeBytes;
    }

    void endMessage() throws IOException {
        wholeBytes = count;
        if (wholeBytes >= Message.CHUNK_BYTES) {
            flush();
        }
    }

    @Override
    public void flush() throws IOException {
        pipe.write(buf, 0, wholeBytes);
        wholeBytes = 0;
    }
}
