package io.quorate.hadoop.streaming;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import java.util.function.Consumer;

/** Cuts a stream that arrives in chunks into lines. */
final class Lines {
    private final Consumer<Bytes> sink;
    private final BytesBuilder unfinished = new BytesBuilder();
    private final Bytes line = new Bytes();

    Lines(Consumer<Bytes> sink) {
        this.sink = sink;
    }

    void accept(Bytes chunk) {
        int start = 0;
        for (int end = chunk.find((byte) '\n', 0); end < chunk.length(); end = chunk.find((byte) '\n', start)) {
            line.viewPart(chunk, start, end);
            sink.accept(unfinished.length() == 0 ? line : unfinished.append(line));
            unfinished.clear();
            start = end + 1;
        }
        unfinished.append(line.viewPart(chunk, start, chunk.length()));
    }

    /** What has come since the last LF. */
    Bytes unfinished() {
        return unfinished;
    }

    /** Bytes after the last LF form one more line. */
    void finish() {
        if (unfinished.length() > 0) {
            sink.accept(unfinished);
            unfinished.clear();
        }
    }
}
