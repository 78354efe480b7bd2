package io.quorate.protocol.register;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Invariant;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Signed;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tendermint's rules for one name. It signs votes and keeps what must be remembered; {@link Instance}
 * does the talking. In each round a site
 *
 * <ol>
 *   <li>prevotes the proposer's value, if that is valid and its lock permits, and otherwise no value;
 *   <li>locks on and precommits a value with a polka in this round, and otherwise no value;
 *   <li>goes on once q sites have done so, or f+1 are in a later round.
 * </ol>
 *
 * <p>q precommits of one round for one value are a decision. A vote for no value, and leaving a round
 * that q sites have voted in, are always safe: so is every shortcut here, which only ends a wait.
 */
final class Consensus {
    private static final long FIRST_TIMEOUT_MILLIS = 1_000;

    /** Links that take longer than about this for a round trip decide nothing. */
    private static final long MAX_TIMEOUT_MILLIS = 60_000;

    /** The further wait for a proposer that the quorum needs. It has an end, since a peer may only seem silent. */
    private static final long NEEDED_PROPOSER_MILLIS = 8_000;

    private static final long NEVER = Long.MAX_VALUE;

    final Votes votes;
    final HeldValues values;
    final Locks locks = new Locks();

    private final RegisterContext site;
    private final String name;
    private final int firstProposer;
    private final SortedMap<String, Polka> shownPolkas = new TreeMap<>();

    private ProvenRound round = ProvenRound.FIRST;
    private int firstSupportedRound;
    private boolean isInDoubt;
    private long proposalDeadlineMillis = NEVER;
    private long enteredAtMillis = NEVER;
    private long stepDeadlineMillis = NEVER;
    private long roundDeadlineMillis = NEVER;

    Consensus(RegisterContext site, String name) {
        this.site = site;
        this.name = name;
        votes = new Votes(site.federation());
        values = new HeldValues(site);
        firstProposer = firstProposer(site.federation(), name);
    }

    /** An index into the federation's sites. It differs between names, so that no site leads. */
    static int firstProposer(Federation federation, String name) {
        return Math.floorMod(
                new Hasher("quorate proposer")
                        .add(name)
                        .finish()
                        .asReadOnlyByteBuffer()
                        .getInt(),
                federation.size());
    }

    ProvenRound round() {
        return round;
    }

    String proposer() {
        return site.federation()
                .sites()
                .get((firstProposer + round.number()) % site.federation().size());
    }

    /** This site's latest vote of the step, as it signed it. */
    Optional<Signed> ownVote(Vote.Step step) {
        return votes.latest(step, site.self()).map(Vote::signed);
    }

    int firstSupportedRound() {
        return firstSupportedRound;
    }

    /** Doubles after every f+1 rounds, since one of those had a correct proposer. */
    long timeoutMillis() {
        int doublings =
                Math.min(Integer.SIZE, round.number() / site.federation().witnesses());
        return Math.min(MAX_TIMEOUT_MILLIS, FIRST_TIMEOUT_MILLIS << doublings);
    }

    /** Whether this site can never again precommit in that round or an earlier one. */
    boolean hasFinished(int number) {
        return round.number() > number || votes.hasPassed(site.self(), number, Vote.Step.PRECOMMIT);
    }

    Optional<Value> find(ByteString digest) {
        return Stream.concat(locks.values(), values.all())
                .filter(value -> value.digest().equals(digest))
                .findFirst();
    }

    Optional<Polka> polkaShownBy(String peer) {
        return Optional.ofNullable(shownPolkas.get(peer));
    }

    Optional<Polka> polkaOfVotes() {
        return votes.quorum(Vote.Step.PREVOTE).map(Polka::new);
    }

    void show(String peer, Polka polka) {
        shownPolkas.merge(peer, polka, (held, fresh) -> fresh.round() >= held.round() ? fresh : held);
    }

    void supportNothingBefore(int number) {
        firstSupportedRound = Math.max(firstSupportedRound, number);
    }

    void setInDoubt(boolean isInDoubt) {
        this.isInDoubt = isInDoubt;
    }

    /** If the site is there already, it takes only a proof that it lacks. */
    void enter(ProvenRound later) {
        if (later.number() > round.number()) {
            enteredAtMillis = NEVER;
            proposalDeadlineMillis = NEVER;
            stepDeadlineMillis = NEVER;
            roundDeadlineMillis = NEVER;
        }
        if (later.supersedes(round)) {
            round = later;
        }
    }

    /** Keeps the first f+1 sites' votes as the first round's proof, to show to a site that has lost its disk. */
    void keepWitnesses() {
        int witnesses = site.federation().witnesses();
        if (!round.isWitnessed() && (locks.latest().isPresent() || votes.isWitnessed(0))) {
            List<Vote> known =
                    locks.latest().map(latest -> latest.polka().prevotes()).orElseGet(votes::furthest);
            enter(new ProvenRound(
                    0, known.stream().limit(witnesses).map(Vote::signed).toList()));
        }
    }

    /** The site's own go too: it votes in their place, but for no value. */
    void dropVoidVotes() {
        votes.latest(Vote.Step.PREVOTE, site.self())
                .filter(site.disk()::isVoid)
                .ifPresent(vote -> supportNothingBefore(vote.round() + 1));
        votes.removeIf(site.disk()::isVoid);
    }

    /** Takes in the polkas whose values have arrived, and joins the round of the latest. */
    void learnPolkas() {
        Stream.concat(polkaOfVotes().stream(), shownPolkas.values().stream())
                .filter(locks::isNews)
                .forEach(polka -> find(polka.digest()).ifPresent(value -> locks.learn(new Locks.Backed(polka, value))));
        locks.latest()
                .map(Locks.Backed::polka)
                .filter(polka -> polka.round() > round.number())
                .ifPresent(polka -> enter(new ProvenRound(polka.round(), polka.signatures())));
    }

    Optional<Decision> decision() {
        return votes.quorum(Vote.Step.PRECOMMIT)
                .flatMap(precommits -> find(precommits.get(0).digest())
                        .map(value -> Decision.newBuilder()
                                .setProposal(value.bytes())
                                .addAllPrecommits(
                                        precommits.stream().map(Vote::signed).toList())
                                .build()));
    }

    /**
     * Applies the rules until one of them signs a vote, or none applies.
     *
     * @param newsAtMillis when something last changed that may let a round succeed
     */
    Optional<Vote> nextVote(long nowMillis, long newsAtMillis) {
        do {
            learnPolkas();
            enteredAtMillis = Math.min(enteredAtMillis, nowMillis);
            proposalDeadlineMillis = Math.min(proposalDeadlineMillis, nowMillis + proposalMillis());
            if (!hasPassed(Vote.Step.PREVOTE)) {
                Optional<ByteString> prevote = choosePrevote(nowMillis);
                if (prevote.isPresent()) {
                    find(prevote.get()).ifPresent(values::notePrevoted);
                    return prevote.map(digest -> sign(Vote.Step.PREVOTE, digest));
                }
            } else if (!hasPassed(Vote.Step.PRECOMMIT)) {
                Optional<ByteString> precommit = choosePrecommit(nowMillis);
                if (precommit.isPresent()) {
                    return precommit.map(digest -> sign(Vote.Step.PRECOMMIT, digest));
                }
            }
        } while (decision().isEmpty() && !isResting(nowMillis, newsAtMillis) && maybeLeaveRound(nowMillis));
        return Optional.empty();
    }

    /** Empty while it is worth waiting. */
    private Optional<ByteString> choosePrevote(long nowMillis) {
        if (!maySupport()) {
            return Optional.of(Vote.NIL);
        }
        Optional<ByteString> proposal = proposal();
        if (proposal.isPresent()) {
            ByteString digest = proposal.get();
            // Correct sites judged a value that has a polka. It may be decided, so it must stay supportable.
            Optional<Polka> polka = Stream.concat(
                            locks.latest().map(Locks.Backed::polka).stream(), shownPolkas.values().stream())
                    .filter(it -> it.digest().equals(digest))
                    .max(Comparator.comparingInt(Polka::round));
            boolean isProven =
                    values.isValid(digest) || (polka.isPresent() && find(digest).isPresent());
            if (digest.equals(Vote.NIL) || !locks.permit(digest, polka) || (!isProven && values.isInvalid(digest))) {
                return Optional.of(Vote.NIL);
            }
            if (isProven) {
                return proposal;
            }
        }
        long extraMillis = proposal.isEmpty() && isProposerNeeded() ? NEEDED_PROPOSER_MILLIS : 0;
        return nowMillis - extraMillis >= proposalDeadlineMillis || site.isSilent(proposer())
                ? Optional.of(Vote.NIL)
                : Optional.empty();
    }

    /** With just q sites up, no round ends before its proposer votes, and one early vote for no value spoils it. */
    private boolean isProposerNeeded() {
        return !proposer().equals(site.self())
                && site.sitesUp() == site.federation().quorum();
    }

    private Optional<ByteString> proposal() {
        Optional<Value> proposed = proposer().equals(site.self())
                ? locks.latest().map(Locks.Backed::value).or(values::candidate)
                : polkaOfThisRound().map(Locks.Backed::value);
        return proposed.map(Value::digest)
                .or(() ->
                        votes.in(round.number(), Vote.Step.PREVOTE, proposer()).map(Vote::digest));
    }

    /** Empty while it is worth waiting. */
    private Optional<ByteString> choosePrecommit(long nowMillis) {
        Optional<Locks.Backed> polka = polkaOfThisRound();
        if (!maySupport()) {
            return Optional.of(Vote.NIL);
        }
        if (polka.isPresent() && isRemembered(polka.get().polka())) {
            locks.lockOn(polka.get());
            return Optional.of(polka.get().value().digest());
        }
        if (!hasQuorumPassed(Vote.Step.PREVOTE)) {
            return Optional.empty();
        }
        stepDeadlineMillis = Math.min(stepDeadlineMillis, nowMillis + stragglerMillis());
        boolean lacksOnlyTheValue =
                polkaOfVotes().filter(it -> it.round() == round.number()).isPresent();
        return nowMillis >= stepDeadlineMillis || (!lacksOnlyTheValue && isNothingToWaitFor(Vote.Step.PREVOTE))
                ? Optional.of(Vote.NIL)
                : Optional.empty();
    }

    /**
     * Whether the polka's signers will tell this site of the round, should it lose its disk. A site
     * that lost its own is led back to any later round that it voted in, but not always to the first.
     *
     * <p>Where this site may have missed a signer's new era, it must have the votes of q sites from those sites themselves.
     * One of them has heard of that era, and has sent it along.
     */
    private boolean isRemembered(Polka polka) {
        boolean knowsEveryEra = !site.mayMissEras() || hasQuorumPassed(Vote.Step.PREVOTE);
        return polka.round() > 0 || (knowsEveryEra && polka.prevotes().stream().noneMatch(site.disk()::isVoid));
    }

    /**
     * Once every proposer has had a turn since the last news, each round lasts twice as long as the one before, so a name that
     * cannot be decided costs a bounded sum. A site with news goes on at once, and its vote wakes the others.
     */
    private boolean isResting(long nowMillis, long newsAtMillis) {
        long inVainMillis = enteredAtMillis - newsAtMillis - site.federation().size() * MAX_TIMEOUT_MILLIS;
        return nowMillis - enteredAtMillis < inVainMillis
                && votes.countPassed(round.number() + 1, Vote.Step.PREVOTE) == 0;
    }

    private boolean maybeLeaveRound(long nowMillis) {
        int number = round.number();
        if (hasQuorumPassed(Vote.Step.PRECOMMIT)) {
            roundDeadlineMillis = Math.min(roundDeadlineMillis, nowMillis + stragglerMillis());
        }
        boolean isOver = (hasQuorumPassed(Vote.Step.PRECOMMIT)
                        && (nowMillis >= roundDeadlineMillis || isNothingToWaitFor(Vote.Step.PRECOMMIT)))
                || (hasPassed(Vote.Step.PRECOMMIT)
                        && hasQuorumPassed(Vote.Step.PREVOTE)
                        && mayHurry()
                        && votes.isLost(number, Vote.Step.PREVOTE));
        if (!isOver && !votes.isWitnessed(number + 1)) {
            return false;
        }
        List<Vote> furthest = votes.furthest();
        int next = ProvenRound.provenBy(site.federation(), furthest).number();
        // The votes may prove the round after the one that the others are in, which is not over yet.
        enter(new ProvenRound(
                next == number + 1 || votes.isWitnessed(next) ? next : next - 1,
                furthest.stream().map(Vote::signed).toList()));
        checkState(round.number() > number, "%s cannot prove that round %s is over", name, number);
        return true;
    }

    private boolean isNothingToWaitFor(Vote.Step step) {
        return mayHurry()
                && (votes.isLost(round.number(), step)
                        || site.federation().sites().stream()
                                .allMatch(
                                        other -> votes.hasPassed(other, round.number(), step) || site.isSilent(other)));
    }

    /** After two turns of every proposer, shortcuts would only make a hopeless instance spin. */
    private boolean mayHurry() {
        return round.number() < 2 * site.federation().size() || site.isSilent(proposer());
    }

    /** A takeover can end before the dark site counts as silent. Only one round is given up for so weak a sign. */
    private long proposalMillis() {
        return round.number() == 0 && site.host().isQuiet(proposer()) ? 0 : timeoutMillis();
    }

    /** How long to wait for the remaining votes, once q are in. */
    private long stragglerMillis() {
        return timeoutMillis() / 4;
    }

    private boolean maySupport() {
        return !isInDoubt
                && round.number() >= firstSupportedRound
                && !site.freeze().forbids(name);
    }

    private Optional<Locks.Backed> polkaOfThisRound() {
        return locks.latest().filter(backed -> backed.polka().round() == round.number());
    }

    private boolean hasPassed(Vote.Step step) {
        return votes.hasPassed(site.self(), round.number(), step);
    }

    private boolean hasQuorumPassed(Vote.Step step) {
        return votes.countPassed(round.number(), step) >= site.federation().quorum();
    }

    private Vote sign(Vote.Step step, ByteString digest) {
        Invariant.NO_SELF_CONTRADICTION.check(
                !hasPassed(step), "a second %s on %s in round %s", step, name, round.number());
        Vote vote = site.disk().sign(step, name, round.number(), digest);
        votes.add(vote);
        return vote;
    }
}
