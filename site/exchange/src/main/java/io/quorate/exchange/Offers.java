package io.quorate.exchange;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** This machine's outputs that others may copy early, by feed and in the order of their commits. Thread-safe. */
final class Offers {
    private static final int MOST_IN_A_LOT = 4096;

    /**
     * Outputs of different tasks that follow each other in a feed.
     *
     * @param end from where the next lot should be asked for
     * @param hasMore whether another lot is waiting
     */
    record Lot(Share outputs, long end, boolean hasMore) {
        ByteBuffer toReply() {
            ByteBuffer out = ByteBuffer.allocate(2 + Long.BYTES + outputs.bytes());
            outputs.writeTo(out.put(Reply.Status.LISTED.code()));
            return out.putLong(end).put((byte) (hasMore ? 1 : 0)).flip();
        }

        static Lot readFrom(ByteBuffer reply) {
            return new Lot(Share.readFrom(reply.position(1)), reply.getLong(), reply.get() != 0);
        }
    }

    private static final class Feed {
        final NavigableMap<Long, Output> outputs = new TreeMap<>();
        long bytes;
    }

    private final Map<Long, Feed> feeds = new HashMap<>();
    private long offered;

    synchronized void add(long id, Output output) {
        Feed feed = feeds.computeIfAbsent(id, any -> new Feed());
        output.feed = id;
        feed.outputs.put(++offered, output);
        feed.bytes += output.bytes;
    }

    /** Of all that has been offered in the feed. */
    synchronized long bytes(long id) {
        return feeds.containsKey(id) ? feeds.get(id).bytes : 0;
    }

    /** An output that most readers have is read from the disk for the few that lag. */
    synchronized Lot lot(Question.OffersWanted question) {
        Map<OutputId, Integer> lot = new HashMap<>();
        Set<Integer> tasks = new HashSet<>();
        long end = question.after();
        long bytes = 0;
        NavigableMap<Long, Output> outputs = feeds.getOrDefault(question.feed(), new Feed()).outputs;
        for (Map.Entry<Long, Output> entry : outputs.tailMap(end, false).entrySet()) {
            Output output = entry.getValue();
            Body body = output.body();
            if (output.bytes > 0
                    && body != null
                    && (body instanceof Body.InMemory || question.fromDisk() || output.isCopied())) {
                if (bytes >= question.enoughBytes() || lot.size() == MOST_IN_A_LOT || !tasks.add(output.task)) {
                    return new Lot(new Share(lot), end, true);
                }
                lot.put(output.id, output.task);
                bytes += output.bytes;
            } else if (output.bytes == 0 && lot.size() < MOST_IN_A_LOT) {
                // It has no frame, and so no task's number. Its share would otherwise never be covered.
                lot.put(output.id, Integer.MAX_VALUE - lot.size());
            }
            end = entry.getKey();
        }
        return new Lot(new Share(lot), end, false);
    }

    synchronized void forgetDeleted() {
        feeds.values().forEach(feed -> feed.outputs.values().removeIf(output -> output.body() == null));
        feeds.values().removeIf(feed -> feed.outputs.isEmpty());
    }
}
