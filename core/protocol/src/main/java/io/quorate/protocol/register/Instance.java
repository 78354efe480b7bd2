package io.quorate.protocol.register;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Backoff;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.RegisterMessage.Inquiry;
import io.quorate.protocol.wire.RegisterMessage.OpenInstance;
import io.quorate.protocol.wire.RegisterMessage.PolkaName;
import io.quorate.protocol.wire.RegisterMessage.Standing;
import io.quorate.protocol.wire.RegisterMessage.Testimony;
import io.quorate.protocol.wire.RegisterMessage.Want;
import io.quorate.protocol.wire.Signed;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One undecided name: carries its {@link Consensus} to the peers and the journal.
 *
 * <p>It starts as a rumour, which is neither saved nor voted on nor passed on. It opens on a valid
 * value, a polka or f+1 sites' votes, none of which liars can make up. It keeps that proof: see {@link OpenNames}.
 */
final class Instance {
    /** The longest wait for a repeat after news. Without news the waits go on doubling. */
    static final long MAX_REPEAT_MILLIS = 30_000;

    /** A value this small is sent unasked to whoever may have to propose it, to save a round trip. */
    private static final int SMALL_VALUE_BYTES = 8 << 10;

    private final RegisterContext site;
    private final String name;
    private final Consensus consensus;
    private final Puller puller;
    private final InstanceJournal journal;

    /** What each peer's last standing said, and not its best: a peer that has lost its disk must be shown the polka again. */
    private final Map<String, PolkaName> peersPolkas = new HashMap<>();

    private Backoff repeat;
    private Optional<RecoveryFence> doubt = Optional.empty();
    private Optional<ByteString> candidate = Optional.empty();
    private long newsAtMillis;
    private long votedAtMillis;
    private boolean hasNews = true;
    private boolean isOpen;
    private boolean hasNewOffer;

    Instance(RegisterContext site, String name) {
        this.site = site;
        this.name = name;
        consensus = new Consensus(site, name);
        puller = new Puller(site, name, consensus);
        journal = new InstanceJournal(site, name);
        repeatAt(Long.MAX_VALUE);
    }

    void restore(Recovered recovered, long nowMillis) {
        journal.restore(recovered, consensus);
        isOpen = true;
        repeatAt(nowMillis);
    }

    String name() {
        return name;
    }

    boolean isOpen() {
        return isOpen;
    }

    /** Votes are never forgotten, so a name stays open when its only value has become invalid. It then has no prospect. */
    boolean hasProspect() {
        return consensus.values.candidate().isPresent()
                || consensus.locks.latest().isPresent();
    }

    boolean hasPolka() {
        return consensus.locks.latest().isPresent();
    }

    boolean isInDoubt() {
        return doubt.isPresent();
    }

    /** Whether enough sites have voted that all the others will join in. */
    boolean isWitnessed() {
        return consensus.votes.isWitnessed(0);
    }

    HeldValues values() {
        return consensus.values;
    }

    void offer(Value value) {
        if (!consensus.values.candidate().map(Value::digest).equals(Optional.of(value.digest()))) {
            // A later offer waits for the next repeat, or clients that retry would defeat the back-off.
            hasNewOffer |= consensus.values.candidate().isEmpty();
            consensus.values.offer(value);
        }
    }

    /** Something has changed that may let the name be decided, so its repeats and rounds come at their usual pace again. */
    void hasten() {
        hasNews = true;
    }

    void doubt(RecoveryFence fresh) {
        hasten();
        doubt = Optional.of(fresh);
        consensus.setInDoubt(true);
        consensus.enter(fresh.horizon());
        // The site may have been first into the round after the horizon, and have prevoted there.
        consensus.supportNothingBefore(fresh.horizon().number() + 2);
    }

    void onStanding(String peer, Standing standing, long nowMillis) {
        if (site.mayMissEras()) {
            site.disk().noteEras(standing.getErasList());
        }
        if (standing.hasPrevote()) {
            takeVote(peer, Vote.Step.PREVOTE, standing.getPrevote());
        }
        if (standing.hasPrecommit()) {
            takeVote(peer, Vote.Step.PRECOMMIT, standing.getPrecommit());
        }
        Optional<Polka> polka = polkaIn(peer, standing);
        polka.ifPresent(shown -> consensus.show(peer, shown));
        peersPolkas.put(peer, polka.map(Polka::name).orElse(standing.getSharedPolka()));
        puller.noteCandidate(
                peer,
                standing.getCandidateSha256().isEmpty()
                        ? consensus
                                .votes
                                .latest(Vote.Step.PREVOTE, peer)
                                .map(Vote::digest)
                                .orElse(Vote.NIL)
                        : standing.getCandidateSha256());
        if (!standing.getValue().isEmpty()) {
            Value.parse(name, standing.getValue()).ifPresent(value -> consensus.values.receive(peer, value, nowMillis));
        }
    }

    private Optional<Polka> polkaIn(String peer, Standing standing) {
        List<Signed> signatures = standing.getPolkaList();
        return Stream.concat(consensus.polkaShownBy(peer).stream(), latestPolka().stream())
                .filter(known ->
                        known.signatures().equals(signatures) || known.name().equals(standing.getSharedPolka()))
                .findFirst()
                .or(() -> Polka.open(site.verifier(), name, signatures));
    }

    private Optional<Polka> latestPolka() {
        return consensus.locks.latest().map(Locks.Backed::polka);
    }

    void onWant(String peer, Want want, long nowMillis) {
        consensus
                .find(want.getProposalSha256())
                .filter(unused -> isOpen)
                .ifPresent(value -> site.links()
                        .reply(
                                peer,
                                RegisterMessage.newBuilder()
                                        .setStanding(standing().setValue(value.bytes())),
                                nowMillis));
    }

    void onInquiry(String peer, Inquiry inquiry, long nowMillis) {
        if (!isOpen || !consensus.hasFinished(inquiry.getRound())) {
            return;
        }
        Testimony.Builder testimony =
                Testimony.newBuilder().setNonce(inquiry.getNonce()).setName(name);
        consensus
                .locks
                .lock()
                .ifPresent(lock -> testimony
                        .addAllLock(lock.polka().signatures())
                        .setValue(lock.value().bytes()));
        consensus.locks.rival().ifPresent(rival -> testimony.addAllRival(rival.signatures()));
        site.links().reply(peer, RegisterMessage.newBuilder().setTestimony(testimony), nowMillis);
    }

    void onTestimony(String peer, Testimony testimony) {
        if (doubt.isEmpty()
                || doubt.get().hasHeard(peer)
                || testimony.getNonce() != site.context().incarnation()) {
            return;
        }
        Polka.open(site.verifier(), name, testimony.getLockList())
                .ifPresent(polka -> Value.parse(name, testimony.getValue())
                        .filter(value -> value.digest().equals(polka.digest()))
                        .ifPresent(value -> consensus.locks.lockOn(new Locks.Backed(polka, value))));
        Polka.open(site.verifier(), name, testimony.getRivalList()).ifPresent(consensus.locks::noteRival);
        doubt.get().hear(peer);
    }

    /** Does all that is due. {@code mayKnowMore} is told of peers that may have decisions which this site lacks. */
    Optional<Decision> advance(boolean mayVote, Consumer<String> mayKnowMore, long nowMillis) {
        consensus.dropVoidVotes();
        consensus.values.judge(nowMillis, mayKnowMore);
        consensus.learnPolkas();
        consensus.keepWitnesses();
        hasNews |= !mayVote;
        noticeNews(nowMillis);
        if (!isOpen
                && (consensus.values.candidate().isPresent()
                        || consensus.round().isWitnessed())) {
            isOpen = true;
            postponeRepeat(nowMillis);
        }
        if (isOpen && mayVote) {
            maybeSettleDoubt();
            vote(nowMillis);
        }
        Optional<Decision> decision = consensus.decision();
        if (decision.isEmpty()) {
            if (isOpen) {
                journal.save(consensus);
            }
            puller.pull(nowMillis, Math.max(newsAtMillis, votedAtMillis));
        }
        return decision;
    }

    private void noticeNews(long nowMillis) {
        Optional<ByteString> current = consensus.values.candidate().map(Value::digest);
        if (hasNews || !current.equals(candidate)) {
            newsAtMillis = nowMillis;
        }
        hasNews = false;
        candidate = current;
    }

    /** Sends this site's standing, with the value unless the peer holds it or would not get it. */
    void sendTo(String peer, Optional<Value> value) {
        Standing.Builder standing = standing();
        latestPolka()
                .map(Polka::name)
                .filter(polka -> polka.equals(peersPolkas.get(peer)))
                .ifPresent(shared -> standing.clearPolka().setSharedPolka(shared));
        value.filter(it -> !puller.isHeldBy(peer, it.digest()) && !site.isSilent(peer))
                .ifPresent(it -> standing.setValue(it.bytes()));
        site.links().send(peer, RegisterMessage.newBuilder().setStanding(standing));
        if (doubt.isPresent() && !doubt.get().hasHeard(peer)) {
            Inquiry.Builder inquiry = Inquiry.newBuilder()
                    .setNonce(site.context().incarnation())
                    .setName(name)
                    .setRound(doubt.get().horizon().number());
            site.links().send(peer, RegisterMessage.newBuilder().setInquiry(inquiry));
        }
    }

    /** A peer that has lost its disk needs proof that the name is open: the round's votes, or else the value. */
    OpenInstance describeTo(String peer, boolean hasLostDisk) {
        peersPolkas.remove(peer);
        Standing.Builder standing = standing();
        if (hasLostDisk && !consensus.round().isWitnessed()) {
            consensus.values.lastCandidate().map(Value::bytes).ifPresent(standing::setValue);
        }
        OpenInstance.Builder description = OpenInstance.newBuilder()
                .setStanding(standing)
                .addAllRoundProof(consensus.round().proof());
        for (Vote.Step step : Vote.Step.values()) {
            consensus.votes.latest(step, peer).map(Vote::signed).ifPresent(description::addAskersVotes);
        }
        return description.build();
    }

    void erase() {
        journal.erase();
    }

    private void vote(long nowMillis) {
        for (Optional<Vote> vote = consensus.nextVote(nowMillis, newsAtMillis);
                vote.isPresent();
                vote = consensus.nextVote(nowMillis, newsAtMillis)) {
            boolean isProposal = vote.get().step() == Vote.Step.PREVOTE
                    && consensus.proposer().equals(site.self());
            Optional<Value> proposed = isProposal ? consensus.find(vote.get().digest()) : Optional.empty();
            broadcast(peer -> proposed.or(() -> offerFor(peer)));
            postponeRepeat(nowMillis);
        }
        boolean isDue = repeat.fire(nowMillis, Math.max(newsAtMillis, votedAtMillis));
        if (isDue || hasNewOffer) {
            broadcast(this::offerFor);
        }
    }

    private Optional<Value> offerFor(String peer) {
        String proposer = consensus.proposer();
        return consensus
                .values
                .candidate()
                .filter(value -> hasNewOffer
                        && value.bytes().size() <= SMALL_VALUE_BYTES
                        && !puller.hasHeardFrom(peer)
                        && (peer.equals(proposer) || site.isSilent(proposer)));
    }

    private void broadcast(Function<String, Optional<Value>> valueFor) {
        site.context().peers().forEach(peer -> sendTo(peer, valueFor.apply(peer)));
        hasNewOffer = false;
    }

    private void postponeRepeat(long nowMillis) {
        votedAtMillis = nowMillis;
        repeatAt(nowMillis + consensus.timeoutMillis() / 2);
    }

    /** The waits after it start from the present round's timeout. */
    private void repeatAt(long atMillis) {
        repeat = new Backoff(consensus.timeoutMillis() / 2, MAX_REPEAT_MILLIS);
        repeat.restartAt(atMillis);
    }

    /** The site must be past the horizon itself, so that it can prove that round to the next who forgets. */
    private void maybeSettleDoubt() {
        if (doubt.filter(it -> it.hasHeardEnough(site)
                        && consensus.round().number() > it.horizon().number())
                .isPresent()) {
            doubt = Optional.empty();
            consensus.setInDoubt(false);
            hasten();
        }
    }

    private void takeVote(String peer, Vote.Step step, Signed signed) {
        if (signed.getSigner().equals(peer)
                && !consensus.votes.latest(step, peer).map(Vote::signed).equals(Optional.of(signed))) {
            Vote.open(site.verifier(), step, signed)
                    .filter(vote -> vote.name().equals(name))
                    .ifPresent(vote -> {
                        site.disk().note(vote);
                        consensus.dropVoidVotes();
                        if (!site.disk().isVoid(vote)) {
                            consensus.votes.add(vote);
                        }
                    });
        }
    }

    private Standing.Builder standing() {
        Standing.Builder standing = Standing.newBuilder().setName(name);
        if (site.mayMissEras()) {
            standing.addAllEras(site.disk().eras());
        }
        Optional<Vote> prevote = consensus.votes.latest(Vote.Step.PREVOTE, site.self());
        consensus.ownVote(Vote.Step.PREVOTE).ifPresent(standing::setPrevote);
        consensus.ownVote(Vote.Step.PRECOMMIT).ifPresent(standing::setPrecommit);
        latestPolka().map(Polka::signatures).ifPresent(standing::addAllPolka);
        consensus
                .values
                .candidate()
                .map(Value::digest)
                .filter(digest -> !prevote.map(Vote::digest).equals(Optional.of(digest)))
                .ifPresent(standing::setCandidateSha256);
        return standing;
    }
}
