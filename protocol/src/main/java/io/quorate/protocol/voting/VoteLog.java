package io.quorate.protocol.voting;

import com.google.common.base.Strings;
import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.wire.JobRecord;
import io.quorate.protocol.wire.VotingMessage;
import java.util.Collection;

/** One stripe's part of the journal: the votes and agreed results that it took in, in order. */
final class VoteLog {
    static final String PREFIX = "voting/";

    private final Outbox outbox;
    private final String prefix;
    private final VotingMessage.Builder unsaved = VotingMessage.newBuilder();
    private JobRecord savedRecord = JobRecord.getDefaultInstance();
    private int entries;

    VoteLog(Outbox outbox, BoundJob job) {
        this.outbox = outbox;
        this.prefix = prefixOf(job.id()) + (job.stripe() == 0 ? "" : "stripe-" + job.stripe() + "/");
    }

    static String prefixOf(String jobId) {
        return PREFIX + jobId + "/";
    }

    JobRecord readRecord(Recovered journal) {
        savedRecord = journal.read(prefix + "record", JobRecord.parser()).orElse(savedRecord);
        return savedRecord;
    }

    Collection<VotingMessage> readEntries(Recovered journal) {
        Collection<VotingMessage> found =
                journal.readAll(prefix + "log/", VotingMessage.parser()).values();
        entries = found.size();
        return found;
    }

    /** Add to this what must survive a restart. */
    VotingMessage.Builder next() {
        return unsaved;
    }

    void discardNext() {
        unsaved.clear();
    }

    /** The record's counters are worth saving only when a sync is due anyway. */
    void save(JobRecord record) {
        VotingMessage entry = unsaved.build();
        boolean hasEntry = entry.getSerializedSize() > 0;
        if (hasEntry) {
            outbox.save(prefix + "log/" + Strings.padStart(Integer.toString(entries++), 10, '0'), entry);
            unsaved.clear();
        }
        if (hasEntry
                || record.getRunning() != savedRecord.getRunning()
                || record.hasConflict() != savedRecord.hasConflict()) {
            outbox.save(prefix + "record", record);
            savedRecord = record;
        }
    }
}
