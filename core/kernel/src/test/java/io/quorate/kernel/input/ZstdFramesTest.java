package io.quorate.kernel.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class ZstdFramesTest {
    private static final int BLOCKS = 1100;

    /** A task reports progress here only while it waits. */
    private final ReadingTask impatient = new LoneTask() {
        @Override
        public void reportProgress() {
            throw new CancellationException();
        }
    };

    @Test
    void onlyOneTaskAtATimeFillsALongWindow() throws IOException {
        try (InputStream first = frame(31, new LoneTask())) {
            first.skipNBytes(130 << 20);
            assertThat(readAll(27)).isEqualTo(BLOCKS << 17);
            assertThatThrownBy(() -> readAll(28)).isInstanceOf(CancellationException.class);
        }
        assertThat(readAll(28)).isEqualTo(BLOCKS << 17);
    }

    private long readAll(int windowLog) throws IOException {
        try (InputStream content = frame(windowLog, impatient)) {
            return content.transferTo(OutputStream.nullOutputStream());
        }
    }

    /** Blocks of 128 KiB that each repeat one byte. */
    private static InputStream frame(int windowLog, ReadingTask task) throws IOException {
        String header = "(\u00b5/\u00fd\0" + (char) ((windowLog - 10) << 3);
        String stored = header + "\2\0\u0010x".repeat(BLOCKS - 1) + "\3\0\u0010x";
        return new ZstdFrames(new ByteArrayInputStream(stored.getBytes(ISO_8859_1)), task);
    }
}
