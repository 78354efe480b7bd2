package io.quorate.protocol.register;

import com.google.common.collect.Iterables;
import io.quorate.protocol.core.Backoff;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.RegisterHead;
import io.quorate.protocol.wire.SaveDecisions;
import io.quorate.protocol.wire.StoreCommand;
import io.quorate.protocol.wire.StoreEvent;
import io.quorate.protocol.wire.StoredDecision;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Has the site's store sync the decisions that it lacks, one batch at a time, and tries until it has. */
final class DecisionWriter {
    /** Custody numbers its commands from 1. */
    static final long COMMAND = -1;

    /** The store syncs these side by side, and a new decision waits for one batch at most. */
    private static final int DECISIONS_PER_BATCH = 64;

    /** A batch ends with the decision that passes this. */
    private static final int BYTES_PER_BATCH = 1 << 20;

    /** Most votes are followed by a decision, whose head covers them. So only those that wait this long cost a write. */
    private static final long VOTE_PATIENCE_MILLIS = 2_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final RegisterContext site;
    private final Backoff retries = new Backoff(250, 8_000);

    /** Decided since the start, so a client may be waiting. */
    private final Set<String> fresh = new LinkedHashSet<>();

    /** Found missing from the store, or still to be compared with it. */
    private final Set<String> backlog = new LinkedHashSet<>();

    /** By name, in the order in which they must go. Nothing is saved until they have. */
    private final Map<String, StoredDecision> former = new LinkedHashMap<>();

    /** Synced since the listing that is under way was asked for. Empty if none is. */
    private Optional<Set<String>> savedBesideListing = Optional.of(new HashSet<>());

    private Optional<SaveDecisions> batch = Optional.empty();
    private Optional<RegisterHead> head = Optional.empty();
    private Optional<String> failure = Optional.empty();
    private long generation;
    private long serialDueMillis = NEVER;
    private int queued;
    private boolean isListed;

    /** Whether the store has held every decision at some time since the start. */
    private boolean wasWhole;

    DecisionWriter(RegisterContext site) {
        this.site = site;
        queued = site.log().size();
    }

    void foundHead(Optional<RegisterHead> found, long lastGeneration) {
        head = found;
        generation = lastGeneration;
        if (found.isEmpty()) {
            // This store gets a head only once it has been listed and filled, whatever was known of another before it.
            wasWhole = false;
            isListed = false;
            listingBegins();
        }
    }

    void listingBegins() {
        savedBesideListing = savedBesideListing.or(() -> Optional.of(new HashSet<>()));
    }

    void listed(Set<String> stored) {
        queueArrivals();
        Set<String> saved = savedBesideListing.orElseThrow();
        site.log().arrivalsFrom(0).stream()
                .filter(name -> !stored.contains(name) && !saved.contains(name) && !fresh.contains(name))
                .forEach(backlog::add);
        savedBesideListing = Optional.empty();
        isListed = true;
    }

    void setAside(List<StoredDecision> files) {
        files.forEach(file -> former.put(file.getName(), file));
    }

    boolean isSettingAside(String name) {
        return former.containsKey(name);
    }

    boolean isSaved(String name) {
        queueArrivals();
        return site.log().contains(name)
                && !fresh.contains(name)
                && !backlog.contains(name)
                && (isListed || savedBesideListing.orElseThrow().contains(name));
    }

    boolean isAllSaved() {
        return isListed && countUnsaved() == 0 && former.isEmpty();
    }

    /** A decision that is merely on its way does not count: the site would never be ready while it is busy. */
    Optional<String> describeWait() {
        if (failure.isPresent()) {
            return Optional.of("its store cannot save the register's decisions: " + failure.get());
        }
        return wasWhole && backlog.isEmpty() && head.isPresent()
                ? Optional.empty()
                : Optional.of("it is copying the register's decisions to its store");
    }

    /** Only once the site has caught up: until then the store must stay as it is, for a rebuild to judge. */
    void advance(boolean isDeciding, long nowMillis) {
        queueArrivals();
        wasWhole |= isAllSaved();
        boolean hasUnsavedVotes = isDeciding
                && head.filter(it -> it.getSerial() < site.disk().serial()).isPresent();
        serialDueMillis = hasUnsavedVotes ? Math.min(serialDueMillis, nowMillis + VOTE_PATIENCE_MILLIS) : NEVER;
        if (batch.isPresent() || !retries.isDue(nowMillis)) {
            return;
        }
        SaveDecisions.Builder save = SaveDecisions.newBuilder();
        if (!former.isEmpty()) {
            send(save.addAllSetAside(Iterables.limit(former.values(), DECISIONS_PER_BATCH)));
            return;
        }
        var names = Stream.concat(fresh.stream(), backlog.stream())
                .limit(DECISIONS_PER_BATCH)
                .iterator();
        for (int bytes = 0; bytes < BYTES_PER_BATCH && names.hasNext(); ) {
            String name = names.next();
            Decision decision = site.log().get(name).orElseThrow();
            save.putByName(name, decision);
            bytes += decision.getSerializedSize();
        }
        // A store without a head has never been whole, and must not pass for it in a rebuild.
        if ((wasWhole || head.isPresent())
                && (save.getByNameCount() > 0 || isHeadBehind() || nowMillis >= serialDueMillis)) {
            save.setHead(newHead()).setFirstHead(head.isEmpty());
        }
        if (save.getByNameCount() > 0 || save.hasHead()) {
            send(save);
        }
    }

    private void send(SaveDecisions.Builder save) {
        batch = Optional.of(save.build());
        site.context()
                .outbox()
                .command(StoreCommand.newBuilder()
                        .setId(COMMAND)
                        .setSite(site.self())
                        .setFederationId(site.federation().id())
                        .setSaveDecisions(batch.get())
                        .build());
    }

    void onAnswer(StoreEvent event, long nowMillis) {
        SaveDecisions done = batch.orElseThrow();
        batch = Optional.empty();
        if (!event.getIntact()) {
            failure = Optional.of(event.getError());
            retries.startWait(nowMillis);
            return;
        }
        failure = Optional.empty();
        retries.reset();
        done.getSetAsideList().forEach(file -> former.remove(file.getName()));
        Collection<String> names = done.getByNameMap().keySet();
        names.forEach(fresh::remove);
        names.forEach(backlog::remove);
        savedBesideListing.ifPresent(saved -> saved.addAll(names));
        if (done.hasHead()) {
            head = Optional.of(done.getHead());
            serialDueMillis = NEVER;
            generation++;
        }
    }

    private void queueArrivals() {
        if (queued < site.log().size()) {
            fresh.addAll(site.log().arrivalsFrom(queued));
            queued = site.log().size();
        }
    }

    private int countUnsaved() {
        return site.log().size() - queued + fresh.size() + backlog.size();
    }

    private boolean isHeadBehind() {
        return head.filter(it -> it.getDecided() == site.log().size()
                        && it.getFingerprint() == site.log().fingerprint()
                        && it.getSaved() == countSaved()
                        && it.getRetiredKeys() == countRetiredKeys())
                .isEmpty();
    }

    /** It does not fall while files are missing, so that a rebuild can tell. */
    private long countSaved() {
        return wasWhole && backlog.isEmpty()
                ? site.log().size() - countUnsaved()
                : head.map(RegisterHead::getSaved).orElse(0L);
    }

    /** Of the names that {@link #countSaved} counts. */
    private long savedFingerprint() {
        return wasWhole && backlog.isEmpty()
                ? site.log().fingerprint() - DecisionLog.fingerprintOf(fresh)
                : head.map(RegisterHead::getSavedFingerprint).orElse(0L);
    }

    private int countRetiredKeys() {
        return site.federation().changesOfKeys();
    }

    private RegisterHead newHead() {
        return RegisterHead.newBuilder()
                .setFederationId(site.federation().id())
                .setDecided(site.log().size())
                .setFingerprint(site.log().fingerprint())
                .setSaved(countSaved())
                .setSavedFingerprint(savedFingerprint())
                .setRetiredKeys(countRetiredKeys())
                .setSerial(site.disk().serial())
                .setGeneration(generation + 1)
                .build();
    }
}
