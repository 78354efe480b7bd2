package io.quorate.protocol.register;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.EpochEnd;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Epochs;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Closing;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.Signed;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Ends an epoch. Once a plan is confirmed, the sites let all that is under way end. Each then signs the list of its decisions,
 * and {@link Freeze freezes}. A quorum's signatures on one list show that it has every value that can ever be decided in
 * this epoch. An attempt that gets no such quorum is put off, which thaws all. docs/internals/epochs.md has the reasons.
 */
final class Handover {
    /** An attempt lasts at least this long, and each later one twice as long as the one before. */
    private static final long FIRST_PATIENCE_MILLIS = 5_000;

    private static final int MAX_DOUBLINGS = 7;

    /** Each is read from the journal. */
    private static final int DECISIONS_PER_TICK = 256;

    private final RegisterContext site;
    private final Freeze freeze;
    private final Instances instances;
    private final Approvals approvals;
    private final Signatures statements;

    /** Of this epoch's values among the first {@link #listed} of the log. */
    private final List<ByteString> decided = new ArrayList<>();

    private int listed;
    private Optional<ByteString> digest = Optional.empty();
    private int attempt;
    private long attemptSinceMillis;
    private long frozenSinceMillis = Long.MAX_VALUE;
    private Optional<Proposal> offered = Optional.empty();

    Handover(RegisterContext site, Instances instances, long nowMillis) {
        this.site = site;
        this.instances = instances;
        freeze = site.freeze();
        approvals = new Approvals(site);
        statements = new Signatures(site);
        attempt = freeze.attempt();
        attemptSinceMillis = nowMillis;
    }

    Approvals approvals() {
        return approvals;
    }

    /** The one that is bound, or else the one that this site's operator wants. */
    Optional<EpochPlan> plan() {
        return freeze.plan().or(approvals::wanted);
    }

    void onClosing(String peer, RegisterMessage.ClosingStatement message, long nowMillis) {
        site.disk().noteMarkOf(peer, message.getMark());
        statements.take(peer, message.getStatement(), nowMillis);
    }

    /** Only once the site may vote. Returns a value to offer. */
    Optional<Proposal> advance(long nowMillis) {
        if (attempt != freeze.attempt()) {
            attempt = freeze.attempt();
            attemptSinceMillis = nowMillis;
            frozenSinceMillis = Long.MAX_VALUE;
            offered = Optional.empty();
        }
        if (plan().isPresent() || freeze.end().isPresent()) {
            listMore();
        }
        if (freeze.end().isPresent()) {
            return Optional.empty();
        }
        Optional<Proposal> value = approvals.advance(nowMillis).or(() -> tryToClose(nowMillis));
        if (freeze.isFrozen() && freeze.plan().isPresent()) {
            frozenSinceMillis = Math.min(frozenSinceMillis, nowMillis);
            if (value.isEmpty() && nowMillis - frozenSinceMillis >= patienceMillis()) {
                value = Optional.of(named().setPutOff(true).build());
            }
        }
        // Only a put-off is replaced, so that the rounds are not stirred up without end.
        if (value.isEmpty()
                || (offered.isPresent()
                        && (!offered.get().hasPutOff() || value.get().hasPutOff()))) {
            return Optional.empty();
        }
        offered = value;
        return value;
    }

    private Optional<Proposal> tryToClose(long nowMillis) {
        if (!freeze.isConfirmed() || whyNotToClose().isPresent()) {
            return Optional.empty();
        }
        if (!freeze.isFrozen()) {
            // Only the journal tells of the promise, so a rollback to before it must show.
            site.disk().advance();
        }
        freeze.begin();
        Closing closing = closing();
        statements.repeat(closing, this::envelopeFor, nowMillis);
        return statements.quorumFor(closing, nowMillis).map(quorum -> {
            Proposal.Builder value = named();
            value.getHandoverBuilder().setClosing(closing).addAllStatements(quorum);
            return value.build();
        });
    }

    /**
     * False while a plan may be bound that this site has forgotten. It then doubts the attempt's name, or has been shown a polka
     * on it.
     */
    boolean knowsThePlan() {
        String name = freeze.nameOfAttempt();
        return instances.doubtOn(name).isEmpty()
                && instances.find(name).filter(Instance::hasPolka).isEmpty();
    }

    private RegisterMessage.Builder envelopeFor(Signed statement) {
        return RegisterMessage.newBuilder()
                .setClosing(RegisterMessage.ClosingStatement.newBuilder()
                        .setStatement(statement)
                        .setMark(site.disk().ownMark()));
    }

    /** A site that has precommitted a value holds a polka on that name until it is decided, or else doubts the name. */
    private Optional<String> whyNotToClose() {
        return site.host()
                .whyNotToHandOver()
                .or(() -> instances
                        .openAfter("")
                        .filter(Instance::hasPolka)
                        .map(Instance::name)
                        .filter(name -> !freeze.isOfHandover(name))
                        .findFirst()
                        .map(name -> name + " is being decided"))
                .or(() -> instances
                        .doubtedNames()
                        .filter(name -> !freeze.isOfHandover(name))
                        .findFirst()
                        .map(name -> "it may have voted on " + name + " before its journal was lost"))
                .or(() -> Optional.of("its store lacks a decision")
                        .filter(unused -> !site.host().isAllSaved()))
                .or(() -> Optional.of("it is listing its decisions").filter(unused -> !isAllListed()));
    }

    /** Why this site takes up no such value for now. One that has a polka needs no leave. */
    Optional<String> whyNotToSupport(Proposal value, long nowMillis) {
        String name = value.getName();
        if (freeze.isOfHandover(name)) {
            boolean isOverdue = name.equals(Names.ofAttempt(site.federation().epoch() + 1, attempt))
                    && attempt == freeze.attempt()
                    && freeze.plan().isPresent()
                    && nowMillis - attemptSinceMillis >= patienceMillis();
            return Optional.of("the attempt may yet succeed").filter(unused -> value.hasPutOff() && !isOverdue);
        }
        // While jobs end and copies are made, an operator may have to cancel or remove something.
        boolean isHeld = freeze.isConfirmed()
                && (value.hasJob()
                        || value.hasDataset()
                        || site.host().whyNotToHandOver().isEmpty());
        return Optional.of("the federation is changing its sites").filter(unused -> isHeld || freeze.isFrozen());
    }

    /** Present once the epoch has ended, and this site holds all that it bound. */
    Optional<EpochEnd> end() {
        return freeze.end()
                .filter(value -> isAllListed()
                        && value.getHandover().getClosing().getDecidedDigest().equals(digest()))
                .map(value -> new EpochEnd(site.log().get(value.getName()).orElseThrow(), Digests.sorted(decided)));
    }

    /** For people: the change that is under way, and what it waits for at this site. */
    Optional<String> describe(long nowMillis) {
        return plan().map(plan -> Epochs.describe(plan, site.federation()) + ": " + describeWait(nowMillis));
    }

    private String describeWait(long nowMillis) {
        if (freeze.end().isPresent()) {
            return "the epoch has ended";
        }
        return Stream.concat(describeClosing(nowMillis).stream(), approvals.describe(nowMillis).stream())
                .collect(Collectors.joining("; "));
    }

    private Optional<String> describeClosing(long nowMillis) {
        if (!freeze.isConfirmed()) {
            return freeze.plan().map(unused -> "it is announced");
        }
        return Optional.of("new jobs and datasets wait, since "
                + whyNotToClose()
                        .orElseGet(() -> "only %s of %d sites have signed the handover"
                                .formatted(
                                        statements
                                                .signersOf(closing(), nowMillis)
                                                .size(),
                                        site.federation().quorum())));
    }

    private Closing closing() {
        return Closing.newBuilder()
                .setPlan(freeze.plan().orElseThrow())
                .setAttempt(freeze.attempt())
                .setDecidedCount(decided.size())
                .setDecidedDigest(digest())
                .build();
    }

    private void listMore() {
        for (String name : Iterables.limit(site.log().arrivalsFrom(listed), DECISIONS_PER_TICK)) {
            ByteString value = Digests.sha256(site.log().get(name).orElseThrow().getProposal());
            boolean isEnd = freeze.end().map(Proposal::getName).equals(Optional.of(name));
            if (!isEnd && site.federation().epochOf(value) == site.federation().epoch()) {
                decided.add(value);
                digest = Optional.empty();
            }
            listed++;
        }
    }

    private boolean isAllListed() {
        return listed == site.log().size();
    }

    private ByteString digest() {
        digest = digest.or(() -> Optional.of(Epochs.digestOf(decided)));
        return digest.orElseThrow();
    }

    private long patienceMillis() {
        return FIRST_PATIENCE_MILLIS << Math.min(MAX_DOUBLINGS, freeze.putOffs());
    }

    private Proposal.Builder named() {
        return Proposal.newBuilder().setName(freeze.nameOfAttempt());
    }
}
