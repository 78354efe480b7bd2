package io.quorate.engine;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.api.plugin.SparkPlugin;
import org.apache.spark.storage.BlockManagerId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class StartingPortsTest {
    private static final String HUNG_UP = "The stranger was hung up on: ";

    /** Begins a request of 1 GiB at its own driver's port for blocks, while Spark is still starting. */
    public static final class Stranger implements SparkPlugin {
        @Override
        public DriverPlugin driverPlugin() {
            return new DriverPlugin() {
                @Override
                public void registerMetrics(String application, PluginContext context) {
                    BlockManagerId own = SparkEnv.get().blockManager().blockManagerId();
                    try (Socket socket = new Socket(own.host(), own.port())) {
                        new DataOutputStream(socket.getOutputStream()).writeLong(1L << 30);
                        System.out.println(HUNG_UP + isClosedSoon(socket));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }
            };
        }

        private static boolean isClosedSoon(Socket socket) throws IOException {
            socket.setSoTimeout(1_000);
            try {
                return socket.getInputStream().read() < 0;
            } catch (SocketTimeoutException stillOpen) {
                return false;
            }
        }

        @Override
        public ExecutorPlugin executorPlugin() {
            return new ExecutorPlugin() {};
        }
    }

    @Test
    @ExpectedToFail(value = "Spark opens its ports before the filter is fitted", withExceptions = AssertionError.class)
    void aStrangersHugeRequestIsRefusedWhileSparkStarts(@TempDir Path folder) throws Exception {
        List<String> options = List.of("-Xmx512m", "-XX:TieredStopAtLevel=1");
        try (Rig rig = new Rig(folder, options, "cores=1", "spark.plugins=" + Stranger.class.getName())) {
            rig.start();
            String log = Files.readString(folder.resolve("engine.log"));
            checkState(log.contains(HUNG_UP), "the stranger has not called:\n%s", log);

            assertThat(log.contains(HUNG_UP + true)).as("hung up").isTrue();
        }
    }
}
