package io.quorate.protocol.custody;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.RestingOutput;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/**
 * The parts of one job that this site has lost, or may have, and that are not made up for yet. While
 * there are any, the site counts among the f and must not call itself ready.
 *
 * <p>A site that starts cannot know what it held before, so it answers for every part that it lacks.
 * Nor can it go by the receipt, whose signers may have lost their copies long ago. It asks them.
 */
final class Loss {
    // A liar holds up a restoration for one scrub period and a rescue for two. After three, it will not come.
    private static final int SCRUB_PERIODS_WITHOUT_PROGRESS = 3;

    enum State {
        MADE_UP,
        UNCHECKED,
        UNCONFIRMED,
        RESTORING,
        UNRECOVERABLE,
        OVERDUE
    }

    private final Surroundings site;
    private final Copies copies;
    private final Agenda.Timer reviewing;
    private final boolean journalWasLost;
    private final Set<String> unheard = new HashSet<>();
    private final BitSet parts = new BitSet();
    private boolean unchecked;
    private boolean asking;
    private long answersDueMillis;
    private long progressMillis;

    /** @param reviewing leads to {@link #assess} */
    Loss(Surroundings site, Copies copies, Agenda.Timer reviewing, boolean journalWasLost) {
        this.site = site;
        this.copies = copies;
        this.reviewing = reviewing;
        this.journalWasLost = journalWasLost;
        this.answersDueMillis = answersDue(site.nowMillis());
    }

    /** After {@link Copies#rest}, which lists the holders. */
    void rest(RestingOutput.Builder resting) {
        resting.setUnchecked(unchecked).setAsking(asking);
        if (!parts.isEmpty()) {
            resting.setLostParts(ByteString.copyFrom(parts.toByteArray())).setLossProgressMillis(progressMillis);
        }
        unheard.forEach(
                peer -> resting.getHoldersBuilder(site.federation().sites().indexOf(peer))
                        .setUnheard(true));
    }

    void wake(RestingOutput resting) {
        unchecked = resting.getUnchecked();
        asking = resting.getAsking();
        parts.or(copies.partsIn(resting.getLostParts()));
        progressMillis = resting.getLossProgressMillis();
        answersDueMillis = answersDue(resting.getKnownSinceMillis());
        site.peers().stream()
                .filter(peer -> resting.getHolders(site.federation().sites().indexOf(peer))
                        .getUnheard())
                .forEach(unheard::add);
    }

    /** The job was committed before this site started. */
    void doubtEverything() {
        unchecked = true;
        unheard.addAll(site.peers());
    }

    /** @param lost the parts among {@code lacking} that the site took itself to hold */
    void scrubbed(BitSet lacking, BitSet lost) {
        BitSet more = unchecked ? lacking : lost;
        if (!more.isEmpty()) {
            asking |= unchecked;
            parts.or(more);
            progressMillis = site.nowMillis();
        }
        unchecked = false;
    }

    /** Whether the peers should say what they hold, even if it is what they signed for. */
    boolean isAsking() {
        return asking;
    }

    /** Returns whether this is news. */
    boolean heardFrom(String peer) {
        return unheard.remove(peer) && !parts.isEmpty();
    }

    /** @param underWay this site is itself receiving or recomputing parts */
    State assess(boolean underWay) {
        int before = parts.cardinality();
        for (int part : parts.stream().toArray()) {
            parts.set(part, copies.isShortWithout(part, this::isAwaited));
        }
        if (parts.isEmpty()) {
            return State.MADE_UP;
        }
        if (underWay || parts.cardinality() < before) {
            progressMillis = site.nowMillis();
        }
        if (unheard.stream().anyMatch(this::isAwaited)) {
            reviewing.within(2 * site.timing().heartbeatMillis());
            return State.UNCONFIRMED;
        }
        if (parts.stream().allMatch(copies::isUnrecoverable)) {
            return State.UNRECOVERABLE;
        }
        long leftMillis =
                progressMillis + SCRUB_PERIODS_WITHOUT_PROGRESS * site.timing().scrubMillis() - site.nowMillis();
        if (leftMillis <= 0) {
            return State.OVERDUE;
        }
        reviewing.within(leftMillis);
        return State.RESTORING;
    }

    /** A mere restart does not wait for a peer that is down, but takes it at its signature as the others do. */
    private boolean isAwaited(String peer) {
        return unheard.contains(peer)
                && site.nowMillis() < answersDueMillis
                && (journalWasLost || !site.host().isSilent(peer));
    }

    private long answersDue(long knownSinceMillis) {
        return knownSinceMillis + site.allowances(OutputKeeper.ALLOWANCES_UNTIL_GONE);
    }
}
