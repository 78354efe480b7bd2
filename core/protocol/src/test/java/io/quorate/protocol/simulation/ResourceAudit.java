package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Violation.Promise.BOUNDED_RESOURCES;
import static io.quorate.protocol.simulation.Violation.require;

import io.quorate.protocol.site.MessageLimits;
import io.quorate.protocol.wire.PeerMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks what correct sites keep, read and send. It believes no counter of theirs: it walks the objects that a site keeps
 * alive, adds up its journal, and is told by the fake store and the network what passes through them.
 */
final class ResourceAudit {
    /** Room for the early messages of two liars. Their unproven values could take more, but no liar here pads one. */
    private static final long BASE_BYTES = 4 << 20;

    private static final long BYTES_PER_JOB = 256 << 10;
    private static final long BYTES_PER_TASK = 2 << 10;

    /** A peer may cause about a thousand reads of 64 KiB that are not sent, in each period. */
    private static final long UNSENT_BYTES_PER_PERIOD = 80 << 20;

    private static final int ALLOWANCES_PER_PERIOD = 4;
    private static final int READS_AT_ONCE_PER_SITE = 128;
    private static final int MAX_MESSAGE_BYTES = 8 << 20;

    private final World world;
    private final Map<Node, Long> unsentBytes = new HashMap<>();

    ResourceAudit(World world) {
        this.world = world;
    }

    /** Too slow for every step, so a seed calls it when its faults end and when it ends itself. */
    void checkWhatIsKept() {
        long limit = BASE_BYTES
                + world.oracle().audits().stream()
                        .mapToLong(audit -> BYTES_PER_JOB
                                + BYTES_PER_TASK * audit.job().stripes().tasks())
                        .sum();
        for (Node node : world.correctNodes()) {
            long heap = node.isUp() ? node.bytesInMemory() : 0;
            require(heap <= limit, BOUNDED_RESOURCES, "%s keeps %,d bytes in memory, over %,d", node, heap, limit);
            long journal = node.bytesInJournal();
            require(
                    journal <= limit,
                    BOUNDED_RESOURCES,
                    "%s has a journal of %,d bytes, over %,d",
                    node,
                    journal,
                    limit);
        }
    }

    void readsPending(Node node, int reads) {
        require(
                node.isByzantine()
                        || reads <= READS_AT_ONCE_PER_SITE * world.federation().size(),
                BOUNDED_RESOURCES,
                "%s has %d reads waiting for its store",
                node,
                reads);
    }

    void read(Node node, long bytes) {
        long unsent = unsentBytes.merge(node, bytes, Long::sum);
        long periods = 1
                + world.timeline().nowMillis()
                        / (ALLOWANCES_PER_PERIOD * world.timing().allowanceMillis());
        require(
                node.isByzantine()
                        || unsent
                                <= periods
                                        * UNSENT_BYTES_PER_PERIOD
                                        * Math.max(1, world.federation().faults()),
                BOUNDED_RESOURCES,
                "%s has read %,d bytes that it did not send",
                node,
                unsent);
    }

    /** A limit that a correct site exceeds would silence it, so that is a violation too. */
    void sent(Node node, PeerMessage message) {
        require(
                message.getSerializedSize() <= MAX_MESSAGE_BYTES && MessageLimits.allow(message),
                BOUNDED_RESOURCES,
                "%s sends a %s message that its peers would drop",
                node,
                message.getKindCase());
        if (message.getCustody().hasPiece()) {
            unsentBytes.merge(
                    node, (long) -message.getCustody().getPiece().getData().size(), Long::sum);
        }
    }
}
