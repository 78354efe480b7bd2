package io.quorate.protocol.custody;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Archive;
import io.quorate.protocol.core.Backoff;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Epochs;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Challenge;
import io.quorate.protocol.wire.CustodyMessage;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.ReadPiece;
import io.quorate.protocol.wire.StoreCommand;
import io.quorate.protocol.wire.StoreEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** What every part of custody works with: the site, its timers, and calls to its store. */
final class CustodyContext {
    // For pieces and proofs of all jobs together. It is four times the pieces that a correct peer keeps in flight.
    private static final int MAX_READS_PER_PEER = 4 * CustodyLimits.WINDOW_PIECES;

    private final Context context;
    private final CustodyHost host;
    private final TimerQueue timers;
    private final List<String> peers;
    private final Map<Long, Consumer<StoreEvent>> awaited = new HashMap<>();
    private final Multiset<String> readsByPeer = HashMultiset.create();
    private Optional<EpochPlan> plan = Optional.empty();
    private long lastCommand;
    private int openDeletions;

    CustodyContext(Context context, CustodyHost host, long nowMillis) {
        this.context = context;
        this.host = host;
        this.timers = new TimerQueue(nowMillis);
        this.peers = context.peers();
    }

    String self() {
        return context.self();
    }

    List<String> peers() {
        return peers;
    }

    long incarnation() {
        return context.incarnation();
    }

    Federation federation() {
        return context.federation();
    }

    SignatureVerifier verifier() {
        return context.verifier();
    }

    /** For the next epoch. Returns whether this is news. */
    boolean setPlan(Optional<EpochPlan> next) {
        boolean isNews = !plan.equals(next);
        plan = next;
        return isNews;
    }

    Optional<EpochPlan> plan() {
        return plan;
    }

    /** An operator can approve a plan before the level that it takes is in force. */
    boolean isPlanAllowed() {
        return plan.isPresent() && context.level().isAtLeast(Epochs.LEVEL);
    }

    /** Its copies can be fetched, but no longer count. */
    boolean isLeaving(String site) {
        return plan.isPresent() && plan.get().getLeaving().equals(site);
    }

    /** f, or the next epoch's if that is planned to be higher. */
    int faultsToSurvive() {
        return Math.max(federation().faults(), plan.map(EpochPlan::getFaults).orElse(0));
    }

    /** How many peers may be faulty. A site that has lost data is itself among the f. */
    int otherFaults(boolean hasLostData) {
        return Math.max(0, federation().faults() - (hasLostData ? 1 : 0));
    }

    Timing timing() {
        return context.timing();
    }

    Outbox outbox() {
        return context.outbox();
    }

    Archive archive() {
        return context.archive();
    }

    CustodyHost host() {
        return host;
    }

    TimerQueue timers() {
        return timers;
    }

    long nowMillis() {
        return timers.nowMillis();
    }

    /** Custody's waits are multiples of the allowance, so that one setting makes a site more or less patient. */
    long allowances(int count) {
        return count * timing().allowanceMillis();
    }

    /** Whether this site hears a quorum, and so soon learns what the register binds. */
    boolean isInTouch() {
        return federation().size() - peers().stream().filter(host()::isSilent).count()
                >= federation().quorum();
    }

    /** For asking again after a failure that will probably pass. */
    Backoff retries() {
        return new Backoff(2 * timing().heartbeatMillis(), allowances(4));
    }

    /** Bytes that no peer can foresee. The core draws no random numbers, but only this site can make its signature. */
    ByteString secret(String occasion) {
        ByteString seed =
                new Hasher("quorate secret").add(incarnation()).add(occasion).finish();
        return Digests.sha256(context.signer()
                .sign(Challenge.newBuilder().setNonce(seed).build())
                .getSignature());
    }

    /** Takes what this site did or found, as the rest of a sentence that starts with its name. */
    void incident(String jobId, String deed) {
        host.incident(jobId, "Site " + self() + " " + deed + ".");
    }

    void send(String peer, CustodyMessage.Builder message) {
        outbox().send(peer, PeerMessage.newBuilder().setCustody(message).build());
    }

    void call(StoreCommand.Builder command, Consumer<StoreEvent> then) {
        awaited.put(++lastCommand, then);
        outbox().command(command.setId(lastCommand)
                .setFederationId(federation().id())
                .setSite(self())
                .build());
    }

    /** For a command that deletes what was not needed when it was given. The store may take long to get to it. */
    void delete(StoreCommand.Builder command, Consumer<StoreEvent> then) {
        openDeletions++;
        call(command, event -> {
            openDeletions--;
            then.accept(event);
        });
    }

    /** Files that were not needed may be needed now. */
    void withdrawDeletions() {
        if (openDeletions > 0) {
            call(StoreCommand.newBuilder().setWithdrawDeletions(true), event -> {});
        }
    }

    void read(ReadPiece read, Consumer<StoreEvent> then) {
        readsByPeer.add(read.getPeer());
        call(StoreCommand.newBuilder().setRead(read), event -> {
            readsByPeer.remove(read.getPeer());
            then.accept(event);
        });
    }

    /** Whether the peer may cause another read now. A correct peer repeats a request that is dropped. */
    boolean mayReadFor(String peer) {
        return readsByPeer.count(peer) < MAX_READS_PER_PEER;
    }

    void answered(StoreEvent event) {
        Consumer<StoreEvent> then = awaited.remove(event.getId());
        if (then != null) {
            then.accept(event);
        }
    }
}
