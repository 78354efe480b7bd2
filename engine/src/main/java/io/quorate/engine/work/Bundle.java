package io.quorate.engine.work;

import com.google.protobuf.ByteString;
import java.io.Serializable;
import java.util.List;
import java.util.Map;

/**
 * Tasks of one round that run one after another and share a shuffle file.
 *
 * @param upstream what they read; empty for maps
 * @param replaced the outputs that some of them replace, by task
 * @param afresh whether an earlier attempt is in doubt, so that nothing kept from it may be used
 * @param probation whether they run in a fresh child JVM, because one of them failed or may have killed a JVM before
 * @param timeBoxMillis after which no further task starts, so that finished ones are reported soon
 */
public record Bundle(
        OpenedJob job,
        int round,
        List<Integer> tasks,
        Edition upstream,
        Map<Integer, Replaced> replaced,
        boolean afresh,
        boolean probation,
        long timeBoxMillis)
        implements Work {

    public record Replaced(ByteString digest, Place place) implements Serializable {}

    public Bundle withUpstream(Edition edition) {
        return new Bundle(job, round, tasks, edition, replaced, afresh, probation, timeBoxMillis);
    }
}
