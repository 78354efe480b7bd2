package io.quorate.protocol.register;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.protobuf.InvalidProtocolBufferException;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Invariant;
import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterMessage.Fetched;
import io.quorate.protocol.wire.RegisterMessage.Listing;
import io.quorate.protocol.wire.RegisterMessage.Poll;
import io.quorate.protocol.wire.Signed;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The decided names, in order of name for the site and in order of arrival for its peers. The decisions themselves are
 * on disk. Whether a name is bound never depends on a read, so a failing disk can stop the site but cannot free a name.
 */
final class DecisionLog {
    private static final String KEYS = JournalKeys.DECISIONS;

    /** At most 140 KB. */
    static final int NAMES_PER_LISTING = 1_024;

    /** Few enough that peers who are asked at the same time seldom send the same ones. */
    static final int NAMES_PER_FETCH = 128;

    /** A reply is full at this size. With one more decision it still fits a message. */
    private static final int FETCHED_BYTES = 1 << 20;

    private final Context context;
    private final SortedSet<String> byName = new TreeSet<>();
    private final List<String> byArrival = new ArrayList<>();
    private long fingerprint;

    DecisionLog(Context context) {
        this.context = context;
        context.archive().synced().keysUnder(KEYS).forEach(this::append);
    }

    boolean contains(String name) {
        return byName.contains(name);
    }

    Optional<Decision> get(String name) {
        if (!contains(name)) {
            return Optional.empty();
        }
        Optional<Decision> decision = context.archive().read(KEYS + name, Decision.parser());
        checkState(
                decision.isPresent(),
                "the journal has lost the decision on %s; move it away and restart to catch up from peers",
                name);
        return decision;
    }

    /** It is read and parsed at each call. */
    Optional<Proposal> value(String name) {
        return get(name).map(DecisionLog::valueOf);
    }

    static Proposal valueOf(Decision decision) {
        try {
            return Proposal.parseFrom(decision.getProposal());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(
                    "a decision in the journal is damaged; move the journal away and restart to catch up from peers",
                    e);
        }
    }

    int size() {
        return byArrival.size();
    }

    /** Those of the journal at the start come first. */
    List<String> arrivalsFrom(int position) {
        return Collections.unmodifiableList(byArrival.subList(position, size()));
    }

    List<String> namesStartingWith(String prefix) {
        return List.copyOf(byName.subSet(prefix, prefix + Character.MAX_VALUE));
    }

    /** Equal at two sites that have decided the same names. Only clients choose names, so a sum will do. */
    long fingerprint() {
        return fingerprint;
    }

    void add(String name, Decision decision) {
        long signers = decision.getPrecommitsList().stream()
                .map(Signed::getSigner)
                .distinct()
                .count();
        Federation binders = context.verifier()
                .forValue(Digests.sha256(decision.getProposal()))
                .federation();
        Invariant.ONE_VALUE_PER_NAME.check(signers >= binders.quorum(), "%s is bound by %s sites", name, signers);
        append(name);
        context.archive().save(KEYS + name, decision);
    }

    Optional<Listing> list(Poll poll) {
        int size = byArrival.size();
        int cursor = poll.getLog() == context.incarnation() ? Math.max(0, Math.min(size, poll.getCursor())) : 0;
        if (cursor == size && !poll.getMustAnswer()) {
            return Optional.empty();
        }
        int from = poll.getFingerprint() == fingerprint ? size : cursor;
        int to = Math.min(size, from + NAMES_PER_LISTING);
        return Optional.of(Listing.newBuilder()
                .setNonce(poll.getNonce())
                .setLog(context.incarnation())
                .addAllNames(byArrival.subList(from, to))
                .setNextCursor(to)
                .setMore(to < size)
                .build());
    }

    Fetched fetch(List<String> names) {
        Fetched.Builder fetched = Fetched.newBuilder();
        int bytes = 0;
        for (String name : Iterables.limit(names, NAMES_PER_FETCH)) {
            if (contains(name) && bytes < FETCHED_BYTES) {
                Decision decision = get(name).orElseThrow();
                fetched.addDecisions(decision);
                bytes += decision.getSerializedSize();
            }
        }
        return fetched.build();
    }

    private void append(String name) {
        Invariant.ONE_VALUE_PER_NAME.check(byName.add(name), "%s was decided twice", name);
        byArrival.add(name);
        fingerprint += hashOf(name);
    }

    static long fingerprintOf(Collection<String> names) {
        return names.stream().mapToLong(DecisionLog::hashOf).sum();
    }

    private static long hashOf(String name) {
        return new Hasher("quorate decided name")
                .add(name)
                .finish()
                .asReadOnlyByteBuffer()
                .getLong();
    }
}
