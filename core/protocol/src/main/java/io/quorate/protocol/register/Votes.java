package io.quorate.protocol.register;

import io.quorate.protocol.model.Federation;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Each site's latest prevote and precommit on one name. Earlier ones are dropped, so that a liar
 * who votes in a million rounds takes no more room than anyone else.
 */
final class Votes {
    private final Federation federation;
    private final SortedMap<String, Vote> prevotes = new TreeMap<>();
    private final SortedMap<String, Vote> precommits = new TreeMap<>();
    /** Asked for many times a tick, and changed only by a vote. */
    private final Map<Vote.Step, Optional<List<Vote>>> quorums = new EnumMap<>(Vote.Step.class);

    Votes(Federation federation) {
        this.federation = federation;
    }

    void add(Vote vote) {
        quorums.remove(vote.step());
        of(vote.step()).merge(vote.site(), vote, (held, fresh) -> fresh.round() > held.round() ? fresh : held);
    }

    void removeIf(Predicate<Vote> isVoid) {
        if (prevotes.values().removeIf(isVoid)) {
            quorums.remove(Vote.Step.PREVOTE);
        }
        if (precommits.values().removeIf(isVoid)) {
            quorums.remove(Vote.Step.PRECOMMIT);
        }
    }

    Optional<Vote> latest(Vote.Step step, String site) {
        return Optional.ofNullable(of(step).get(site));
    }

    Optional<Vote> in(int round, Vote.Step step, String site) {
        return latest(step, site).filter(vote -> vote.round() == round);
    }

    /** Whether the site has cast that vote, or one that comes after it. */
    boolean hasPassed(String site, int round, Vote.Step step) {
        int firstPrevoteRound = step == Vote.Step.PREVOTE ? round : round + 1;
        Vote prevote = prevotes.get(site);
        Vote precommit = precommits.get(site);
        return (prevote != null && prevote.round() >= firstPrevoteRound)
                || (precommit != null && precommit.round() >= round);
    }

    long countPassed(int round, Vote.Step step) {
        return federation.sites().stream()
                .filter(site -> hasPassed(site, round, step))
                .count();
    }

    /** Whether so many cast that vote for no value that too few are left to make a quorum. */
    boolean isLost(int round, Vote.Step step) {
        long nil = of(step).values().stream()
                .filter(vote -> vote.round() == round && vote.isNil())
                .count();
        return nil > federation.size() - federation.quorum();
    }

    /** Exactly q votes of one round for one value. */
    Optional<List<Vote>> quorum(Vote.Step step) {
        return quorums.computeIfAbsent(step, this::findQuorum);
    }

    private Optional<List<Vote>> findQuorum(Vote.Step step) {
        Collection<Vote> votes = of(step).values();
        return votes.stream()
                .filter(vote -> !vote.isNil())
                .map(vote -> votes.stream()
                        .filter(other ->
                                other.round() == vote.round() && other.digest().equals(vote.digest()))
                        .limit(federation.quorum())
                        .toList())
                .filter(alike -> alike.size() == federation.quorum())
                .findFirst();
    }

    /** The vote of the highest round, of each site that has voted. */
    List<Vote> furthest() {
        SortedMap<String, Vote> furthest = new TreeMap<>(prevotes);
        precommits.forEach(
                (site, vote) -> furthest.merge(site, vote, (one, other) -> one.round() > other.round() ? one : other));
        return List.copyOf(furthest.values());
    }

    /** Whether f+1 sites, and so a correct one, have voted in this round or a later one. */
    boolean isWitnessed(int round) {
        return countPassed(round, Vote.Step.PREVOTE) >= federation.witnesses();
    }

    private SortedMap<String, Vote> of(Vote.Step step) {
        return step == Vote.Step.PREVOTE ? prevotes : precommits;
    }
}
