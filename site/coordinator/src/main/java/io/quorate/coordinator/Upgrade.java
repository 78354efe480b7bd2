package io.quorate.coordinator;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.core.JournalReader;
import io.quorate.protocol.model.Names;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a job from being computed under two versions of the protocol. Their tasks may mean different things, and all sites
 * would join the old results with the new ones alike.
 *
 * <p>The version is noted for each job, not for the journal, since an older release may have run on it in between.
 */
record Upgrade(int protocol) {
    private static final String JOBS = JournalKeys.DECISIONS + Names.JOB;

    /** Notes the version in the transaction that binds a job. */
    List<Effects.JournalChange> withVersions(List<Effects.JournalChange> changes) {
        List<Effects.JournalChange> noted = new ArrayList<>(changes);
        for (Effects.JournalChange change : changes) {
            if (change instanceof Effects.Put put && put.key().startsWith(JOBS)) {
                noted.add(new Effects.Put(JournalKeys.PROTOCOLS + put.key().substring(JOBS.length()), version()));
            }
        }
        return noted;
    }

    /** Why a site must not start on this journal. */
    Optional<String> objectionTo(JournalReader journal) {
        Set<String> ended = new HashSet<>(journal.keysUnder(JournalKeys.DECISIONS + Names.OUTCOME));
        return jobsOfOtherVersions(journal, ended)
                .findFirst()
                .map(id -> "job " + id + " began under another version of the protocol than this release's " + protocol
                        + ", and has not ended as far as this site knows. Start the former release beside this site's"
                        + " peers, let the job end or cancel it, and then upgrade. If the peers were upgraded after the"
                        + " job had ended there, start this site as one that has lost its journal");
    }

    /** The entries that tell the core which results this release must not be counted on to compute again. */
    List<Effects.Put> formerJobsIn(JournalReader journal) {
        return jobsOfOtherVersions(journal, new HashSet<>(journal.keysUnder(JournalKeys.FORMER_PROTOCOL)))
                .map(id -> new Effects.Put(JournalKeys.FORMER_PROTOCOL + id, ByteString.EMPTY))
                .toList();
    }

    private Stream<String> jobsOfOtherVersions(JournalReader journal, Set<String> leftOut) {
        return journal.keysUnder(JOBS).stream()
                .filter(id -> !leftOut.contains(id))
                .filter(id -> !journal.get(JournalKeys.PROTOCOLS + id).equals(Optional.of(version())));
    }

    private ByteString version() {
        return ByteString.copyFromUtf8(Integer.toString(protocol));
    }
}
