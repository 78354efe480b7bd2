package io.quorate.protocol.register;

import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.wire.RegisterMessage.OpenInstance;
import java.util.Collection;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The names that one peer reports open to a site that is catching up, and which of them it proved.
 *
 * <p>A correct site opens a name only on a value with valid evidence or on the votes of f+1 sites. It keeps that proof,
 * and shows it in the same message as the name. So a name that comes without proof comes from a liar, and is no reason
 * for a {@link RecoveryFence}. Otherwise one lie could make the site abstain on next year's job IDs.
 */
final class OpenNames {
    private final RegisterContext site;
    private final NavigableMap<String, ProvenRound> rounds = new TreeMap<>();
    private final Set<String> proven = new HashSet<>();
    private final Set<String> missingDecisions = new HashSet<>();

    OpenNames(RegisterContext site) {
        this.site = site;
    }

    /**
     * Calls {@code doubt} for each report of a name that the site may have voted on. One proof suffices. So do f+1
     * reports without one, since one of them is a correct peer's.
     */
    static void forEachCredible(Collection<OpenNames> reports, BiConsumer<String, ProvenRound> doubt) {
        for (OpenNames report : reports) {
            report.rounds.forEach((name, round) -> {
                long reporters = reports.stream()
                        .filter(other -> other.rounds.containsKey(name))
                        .count();
                if (report.proven.contains(name)
                        || reporters >= report.site.federation().witnesses()) {
                    doubt.accept(name, round);
                }
            });
        }
    }

    void add(String name, OpenInstance instance) {
        ProvenRound round = ProvenRound.open(site.verifier(), name, instance.getRoundProofList());
        rounds.put(name, round);
        if (round.isWitnessed()) {
            proven.add(name);
            return;
        }
        Value.parse(name, instance.getStanding().getValue()).ifPresent(value -> {
            Validity verdict = site.host().judge(value.proposal());
            if (verdict instanceof Validity.Needs needs) {
                missingDecisions.add(needs.name());
            } else if (!(verdict instanceof Validity.Invalid invalid) || invalid.lacksOnlyAuthority()) {
                // A client that has no right to the value now may have had one when the site voted.
                proven.add(name);
            }
        });
    }

    int size() {
        return rounds.size();
    }

    /** Empty before the first page. */
    String lastName() {
        return rounds.isEmpty() ? "" : rounds.lastKey();
    }

    /**
     * Whether a value could not be judged for lack of a decision that has arrived since. Values are too large to keep, so
     * the peer must be asked again. A correct peer holds such a decision, and the site has fetched all that it holds.
     */
    boolean mustBeJudgedAgain() {
        return missingDecisions.stream().anyMatch(site.log()::contains);
    }
}
