package io.quorate.hadoop.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.InvalidInputException;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.Test;

/** What a task throws in its own JVM means the same to the kernel as if it had been thrown in the kernel's. */
class TaskFailureTest {
    @Test
    void theTraceAndTheFramesAreTheOriginals() throws IOException {
        Exception thrown = new IOException("no rate", new IllegalStateException("no table"));
        RuntimeException arrived = cross(thrown);
        assertThat(Throwables.getStackTrace(arrived)).isEqualTo(Throwables.getStackTrace(thrown));
        assertThat(framesOf(arrived)).isEqualTo(framesOf(thrown));
    }

    @Test
    void whereAStackRanOutIsNotCompared() throws IOException {
        assertThat(cross(new StackOverflowError()).getStackTrace()).isEmpty();
    }

    @Test
    void badInputAndLackOfMemoryStayWhatTheyAre() throws IOException {
        assertThat(cross(new InvalidInputException("a is damaged")))
                .isInstanceOf(InvalidInputException.class)
                .hasMessage("a is damaged");
        assertThatThrownBy(() -> cross(new IOException(new OutOfMemoryError()))).isInstanceOf(OutOfMemoryError.class);
    }

    private static List<String> framesOf(Throwable thrown) {
        return Stream.of(thrown.getStackTrace())
                .map(frame -> frame.getModuleName() + "/" + frame.getClassName() + "." + frame.getMethodName() + ":"
                        + frame.getLineNumber())
                .toList();
    }

    private static RuntimeException cross(Throwable thrown) throws IOException {
        return TaskFailure.read(new DataInputStream(new ByteArrayInputStream(TaskFailure.encode(thrown))));
    }
}
