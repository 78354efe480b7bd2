package io.quorate.engine.spark;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.spark.api.plugin.PluginContext;
import org.junit.jupiter.api.Test;

class DriverBlobsTest {
    private static final ByteString JAR = ByteString.copyFromUtf8("a jar");

    @Test
    void itWaitsForABlobThatTheDriverIsReading() {
        assertThat(given(List.of(new Messages.NotYet(), JAR).iterator())).contains(JAR);
    }

    @Test
    void itTakesNoOtherBytes() {
        assertThat(given(List.of(ByteString.copyFromUtf8("a jaz")).iterator())).isEmpty();
    }

    @Test
    void itGivesUpOnADriverThatNeverHasIt() {
        assertThat(given(Iterators.cycle(new Messages.NotYet()))).isEmpty();
    }

    private static Optional<ByteString> given(Iterator<?> answers) {
        return new DriverBlobs(Reflection.newProxy(PluginContext.class, (proxy, method, arguments) -> answers.next()))
                .apply(Digests.sha256(JAR));
    }
}
