package io.quorate.client;

import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.quorate.transport.wire.Nothing;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds out which sites are up during one stretch of a long call. A question on the usual connection waits behind all that
 * an upload has queued there, so a site that is slow to answer it is also asked on a connection of its own.
 */
final class SignsOfLife implements AutoCloseable {
    private final QuorumCall<Boolean> usual;
    private final QuorumCall<Boolean> apart;

    SignsOfLife(Sites sites) {
        Deadline slow = Patience.after(sites.patience().answer().dividedBy(5));
        usual = sites.quorumCall(SignsOfLife::ping);
        apart = sites.quorumCall(site -> usual.await(so -> so.answers().containsKey(site.name()), slow)
                        .answers()
                        .containsKey(site.name())
                || pingApart(site));
    }

    private static boolean ping(SiteConnection site) {
        var unused = site.ask().describeSite(Nothing.getDefaultInstance());
        return true;
    }

    private static boolean pingApart(SiteConnection site) {
        SiteConnection.requireStillWanted();
        ManagedChannel channel = site.dial().get();
        try {
            return ping(new SiteConnection(site.name(), channel, site.dial(), site.patience()));
        } finally {
            channel.shutdownNow();
        }
    }

    /** The sites that have answered so far. */
    Set<String> up() {
        Set<String> up = new TreeSet<>(usual.replies().answers().keySet());
        up.addAll(apart.replies().answers().keySet());
        return up;
    }

    void awaitTheLast(Deadline deadline) {
        usual.await(Replies::allHeard, deadline);
    }

    @Override
    public void close() {
        apart.close();
        usual.close();
    }
}
