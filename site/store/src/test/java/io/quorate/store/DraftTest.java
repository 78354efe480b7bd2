package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DraftTest {
    /** Like HDFS's stream, it throws one and the same exception at every call once it has failed. */
    private static final class BrokenSink extends Volume.Sink {
        final IOException failure = new IOException("no DataNode has room");

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            throw failure;
        }

        @Override
        public void sync() throws IOException {
            throw failure;
        }

        @Override
        public void close() throws IOException {
            throw failure;
        }
    }

    /** Any other exception would tell a client that its request is at fault, and it would not ask again. */
    @Test
    void aStoreThatFailsIsReportedAsTheStoresFailureAndLeavesNoDraft() {
        BrokenSink sink = new BrokenSink();
        List<String> calls = new ArrayList<>();
        Volume volume = Reflection.newProxy(Volume.class, (proxy, method, arguments) -> {
            calls.add(method.getName());
            return method.getName().equals("create") ? sink : null;
        });

        assertThatThrownBy(() -> Draft.write(volume, "part", new byte[1])).isSameAs(sink.failure);
        assertThat(calls).containsExactly("create", "delete");
    }
}
