package io.quorate.protocol.model;

import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.TaskResult;
import java.math.BigInteger;
import java.nio.LongBuffer;
import java.util.List;

/**
 * Checksums of counters that add up as the counters do: the checksum of a stripe's totals is the sum of its tasks'
 * checksums. Sites vote on each task's, so the agreed results show whether totals are right. Eight bytes are enough,
 * since a site only checks its own totals with them, against errors and not against a forger.
 *
 * <pre>
 * checksum = the sum over all names of (a * value + b * tasks that have the name), modulo PRIME
 * a, b     = the first two big-endian longs of H("quorate counter", name)
 * </pre>
 */
public final class CounterChecksums {
    /** Modulo a power of two, flips of the top bit in two counters would cancel. */
    private static final BigInteger PRIME = BigInteger.valueOf(0x4f1bbcdcbfa53e3bL);

    private CounterChecksums() {}

    /** The result as it is voted on: with the checksum of the task's counters, if it has any. */
    public static TaskResult addTo(TaskResult result, List<Counter> counters) {
        if (counters.isEmpty()) {
            return result;
        }
        long checksum = 0;
        for (Counter counter : counters) {
            checksum = sum(checksum, of(counter.getName(), BigInteger.valueOf(counter.getValue()), 1));
        }
        return result.toBuilder().setCountersChecksum(checksum).build();
    }

    /** Of what so many tasks counted under one name, added up without overflow. */
    public static long of(String name, BigInteger total, int tasks) {
        LongBuffer factors = new Hasher("quorate counter")
                .add(name)
                .finish()
                .asReadOnlyByteBuffer()
                .asLongBuffer();
        return total.multiply(BigInteger.valueOf(factors.get(0)))
                .add(BigInteger.valueOf(tasks).multiply(BigInteger.valueOf(factors.get(1))))
                .mod(PRIME)
                .longValue();
    }

    public static long sum(long one, long other) {
        return Long.remainderUnsigned(one + other, PRIME.longValue());
    }
}
