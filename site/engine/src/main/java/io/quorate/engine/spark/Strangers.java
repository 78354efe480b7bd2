package io.quorate.engine.spark;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections to Spark's ports that have not shown the secret yet. Thread-safe. */
final class Strangers {
    private static final Logger LOG = LoggerFactory.getLogger(Strangers.class);

    /** Every executor of a large site may connect at the same moment. */
    static final int MOST_CONNECTIONS = 2_048;

    private final Set<Channel> connections = new LinkedHashSet<>();
    private long refusals;
    private long nextLoggedRefusal = 1;

    /** Closes the oldest if there are too many, so that idle connections keep no executor out. */
    void add(Channel connection) {
        Channel oldest;
        synchronized (this) {
            connections.add(connection);
            if (connections.size() <= MOST_CONNECTIONS) {
                return;
            }
            oldest = connections.iterator().next();
            connections.remove(oldest);
        }
        var unused = oldest.close();
    }

    synchronized void remove(Channel connection) {
        connections.remove(connection);
    }

    /** Only the first, the tenth, the hundredth and so on are logged, since a log is a disk that anyone could fill. */
    synchronized void refused(Channel connection) {
        if (++refusals == nextLoggedRefusal) {
            nextLoggedRefusal *= 10;
            LOG.warn(
                    "Connections that have ended without showing Spark's secret: {}, the last from {}",
                    refusals,
                    connection.remoteAddress());
        }
    }
}
