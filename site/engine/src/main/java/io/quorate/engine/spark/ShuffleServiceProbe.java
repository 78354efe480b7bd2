package io.quorate.engine.spark;

import io.quorate.engine.model.ProbeResult;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Optional;
import org.apache.spark.SparkConf;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this machine's shuffle service answers. Linux accepts a connection even for a process that stands still, so the probe hangs up and waits
 * until the service does too. That needs no secret. One probe runs at a time.
 */
final class ShuffleServiceProbe {
    private static final Logger LOG = LoggerFactory.getLogger(ShuffleServiceProbe.class);

    private static final int DEFAULT_PORT = 7337;

    private final InetSocketAddress address;
    private final int timeoutMillis;
    private boolean hasAnswered;
    private boolean hasWarned;

    private ShuffleServiceProbe(InetSocketAddress address, int timeoutMillis) {
        this.address = address;
        this.timeoutMillis = timeoutMillis;
    }

    /** Empty unless the executor uses a service. The probe waits as long as a fetch does. */
    static Optional<ShuffleServiceProbe> of(SparkConf conf, String host) {
        if (!conf.getBoolean("spark.shuffle.service.enabled", false)) {
            return Optional.empty();
        }
        InetSocketAddress address =
                new InetSocketAddress(host, conf.getInt("spark.shuffle.service.port", DEFAULT_PORT));
        return Optional.of(new ShuffleServiceProbe(address, SparkSettings.fetchTimeoutMillis(conf)));
    }

    /** Empty unless a service that has answered no longer does. */
    synchronized Optional<ProbeResult> probe() {
        try (Socket socket = new Socket()) {
            socket.connect(address, timeoutMillis);
            socket.setSoTimeout(timeoutMillis);
            socket.shutdownOutput();
            hasAnswered |= socket.getInputStream().read() < 0;
        } catch (IOException e) {
            if (hasAnswered) {
                return Optional.of(new ProbeResult(
                        ProbeResult.Finding.SERVICE_SILENT,
                        "its shuffle service on port " + address.getPort() + " does not answer: " + e.getMessage()));
            }
            // The executor could not have started without its service. YARN may name another port in its own files.
            if (!hasWarned) {
                hasWarned = true;
                LOG.warn(
                        "No shuffle service answers at {}. To have it probed, set spark.shuffle.service.port", address);
            }
        }
        return Optional.empty();
    }
}
