package io.quorate.protocol.register;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.EpochChange;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterFreeze;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which attempt at a {@link Handover} is under way, and whether this site has promised, or may have, to support no value
 * on any other name until that attempt has failed. One attempt announces a plan, a later one confirms it, and only those after
 * that can end the epoch. Any of them may call the plan off instead.
 */
final class Freeze {
    static final String KEY = "register/freeze";

    /** A plan is bound so often before a site signs a statement: it is announced, and confirmed. */
    private static final int BINDINGS_TO_CONFIRM = 2;

    private final Context context;
    private final DecisionLog log;
    private final int nextEpoch;
    private RegisterFreeze saved;
    private int attempt;
    private Optional<EpochPlan> plan = Optional.empty();
    private int bindings;
    private int putOffs;
    private Optional<Proposal> end = Optional.empty();

    Freeze(Context context, DecisionLog log, Recovered journal) {
        this.context = context;
        this.log = log;
        nextEpoch = context.federation().epoch() + 1;
        saved = savedIn(journal);
        decidedNames().forEach(name -> note(log.value(name).orElseThrow()));
    }

    private static RegisterFreeze savedIn(Recovered journal) {
        return journal.read(KEY, RegisterFreeze.parser()).orElse(RegisterFreeze.getDefaultInstance());
    }

    /**
     * Whether the site lost its disk when the epoch may already have ended. It may then have voted in the next, and has
     * caught up only from sites that were left behind, which know nothing of that.
     */
    static boolean mayHaveForgottenLaterEpochs(Recovered journal) {
        return savedIn(journal).getAttemptAtLoss() > 0;
    }

    /** The first that is not known to have failed. */
    int attempt() {
        return attempt;
    }

    String nameOfAttempt() {
        return Names.ofAttempt(nextEpoch, attempt);
    }

    /** Announced or confirmed. */
    Optional<EpochPlan> plan() {
        return end.map(value -> value.getHandover().getClosing().getPlan()).or(() -> plan);
    }

    boolean isConfirmed() {
        return bindings >= BINDINGS_TO_CONFIRM;
    }

    /** Since the plan was last bound. */
    int putOffs() {
        return putOffs;
    }

    /** The value that has ended the epoch. */
    Optional<Proposal> end() {
        return end;
    }

    boolean isFrozen() {
        return end.isPresent() || mayEndBy(saved.getThrough());
    }

    /** Whether that attempt, or an open one before it, can be one in which sites sign statements. */
    private boolean mayEndBy(int last) {
        return attempt <= last && bindings + (last - attempt) >= BINDINGS_TO_CONFIRM;
    }

    /** Whether the site will have to catch up again in the next epoch, unless this attempt is put off. */
    boolean hasUnsettledLoss() {
        return saved.getAttemptAtLoss() > 0;
    }

    boolean isOfHandover(String name) {
        return Names.attemptIn(name, nextEpoch).isPresent();
    }

    boolean forbids(String name) {
        return isFrozen() && !isOfHandover(name);
    }

    /** Before the site signs a statement of this attempt. */
    void begin() {
        save(saved.toBuilder().setThrough(Math.max(attempt, saved.getThrough())));
    }

    /**
     * A site signs in an attempt only once the one before is decided. So a quorum had voted on that one, and a correct
     * member of it has shown it to this site, as open or as decided.
     */
    void recoveredFromLoss(Stream<String> doubtedNames) {
        Stream.concat(doubtedNames, decidedNames())
                .flatMap(name -> Names.attemptIn(name, nextEpoch).stream())
                .max(Integer::compare)
                .ifPresent(seen -> save(saved.toBuilder()
                        .setThrough(Math.max(seen + 1, saved.getThrough()))
                        .setAttemptAtLoss(Math.max(seen, saved.getAttemptAtLoss()))));
        dropSettledLoss();
    }

    /** For each decision, once it is in the log. */
    void learned(Proposal value) {
        if (isOfHandover(value.getName())) {
            note(value);
            dropSettledLoss();
        }
    }

    private void note(Proposal value) {
        if (value.hasHandover()) {
            end = Optional.of(value);
        }
        for (Optional<Proposal> bound = failure(); bound.isPresent(); bound = failure()) {
            if (bound.get().hasEpoch()) {
                follow(bound.get().getEpoch());
            } else {
                putOffs++;
            }
            attempt++;
        }
    }

    private Optional<Proposal> failure() {
        return log.value(nameOfAttempt()).filter(bound -> !bound.hasHandover());
    }

    private void follow(EpochChange change) {
        plan = Optional.of(change.getPlan()).filter(unused -> change.hasPlan());
        bindings = plan.isPresent() ? bindings + 1 : 0;
        putOffs = 0;
    }

    private void dropSettledLoss() {
        if (end.isEmpty() && !mayEndBy(saved.getAttemptAtLoss())) {
            save(saved.toBuilder().clearAttemptAtLoss());
        }
    }

    private Stream<String> decidedNames() {
        return Stream.of(Names.EPOCH, Names.HANDOVER)
                .flatMap(kind -> log.namesStartingWith(kind).stream())
                .filter(this::isOfHandover);
    }

    private void save(RegisterFreeze.Builder state) {
        if (!state.build().equals(saved)) {
            saved = state.build();
            context.outbox().save(KEY, saved);
        }
    }
}
