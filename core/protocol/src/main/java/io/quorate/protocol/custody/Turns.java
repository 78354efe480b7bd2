package io.quorate.protocol.custody;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Limits the ended jobs that are being restored in one way, since each must stay in memory meanwhile. A site can lose
 * the output of years at once, and a liar can say that it has. The other jobs wait here, in order, by their IDs alone.
 */
final class Turns {
    /** Of heap. It is 32 jobs of 4,000 parts, which is as many parts as a site copies at once. */
    private static final long MAX_HELD_BYTES = 16 << 20;

    private final Map<String, Long> holders = new HashMap<>();
    private final Map<String, Long> waiting = new LinkedHashMap<>();
    private final Consumer<String> granted;
    private long heldBytes;

    /** @param granted is told of a job that has waited, which must then use its turn or {@link #leave} */
    Turns(Consumer<String> granted) {
        this.granted = granted;
    }

    /** False if the job has to wait. */
    boolean take(String jobId, long heapBytes) {
        if (holders.containsKey(jobId)) {
            return true;
        }
        if (heldBytes >= MAX_HELD_BYTES) {
            waiting.put(jobId, heapBytes);
            return false;
        }
        holders.put(jobId, heapBytes);
        heldBytes += heapBytes;
        return true;
    }

    /** Ends the job's turn or its wait, if it has either. */
    void leave(String jobId) {
        waiting.remove(jobId);
        heldBytes -= holders.getOrDefault(jobId, 0L);
        holders.remove(jobId);
        while (heldBytes < MAX_HELD_BYTES && !waiting.isEmpty()) {
            String next = waiting.keySet().iterator().next();
            take(next, waiting.remove(next));
            granted.accept(next);
        }
    }
}
