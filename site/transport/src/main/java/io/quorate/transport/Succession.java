package io.quorate.transport;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Federation;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a federation's file may change from the one before. Equal fingerprints show that all have the same file, not
 * that it is harmless: whoever assembles it could lower f, or list keys of its own as other sites' retired ones
 * together with a decision that was never made, and then sign receipts alone.
 */
public final class Succession {
    private Succession() {}

    /** Empty if the commands of {@code quorate federation} can make this change, or if it takes one back. */
    public static Optional<String> objectionTo(Federation next, Federation former) {
        return objectionTo(next, former, Set.of());
    }

    private static Optional<String> objectionTo(Federation next, Federation former, Set<String> mayHaveHadOtherKeys) {
        if (next.faults() != former.faults() || !next.sites().equals(former.sites())) {
            return Optional.of("it changes f or the sites");
        }
        if (!next.past().equals(former.past())) {
            return Optional.of("it tells another story of the earlier epochs");
        }
        return Stream.of(
                        inventedKey(next, former, mayHaveHadOtherKeys),
                        inventedHistory(next, former),
                        swappedClient(next, former))
                .flatMap(Optional::stream)
                .findFirst();
    }

    /**
     * For a site that may have missed files in between. Up to f sites whose present keys are new to it may have had others
     * meanwhile. Even if those are invented, they and f liars' keys are too few to sign a decision.
     */
    public static Optional<String> objectionAfterAbsence(Federation next, Federation former) {
        Set<String> renewed = next.retired().bySite().entries().stream()
                .filter(retired -> !isKnown(retired.getKey(), retired.getValue(), former))
                .map(Map.Entry::getKey)
                .filter(site -> !isKnown(site, next.siteKeys().get(site), former))
                .collect(Collectors.toSet());
        return objectionTo(next, former, renewed.size() <= former.faults() ? renewed : Set.of());
    }

    /** Whether it only admits clients or changes their rights, and takes no revocation back. A running site follows no more. */
    public static boolean changesOnlyClients(FederationFile next, FederationFile former) {
        Federation after = next.federation();
        Federation before = former.federation();
        return after.id().equals(before.id())
                && next.foundingLevel() == former.foundingLevel()
                && after.faults() == before.faults()
                && after.past().equals(before.past())
                && after.retired().equals(before.retired())
                && next.sites().equals(former.sites())
                && Set.copyOf(next.clients()).containsAll(former.clients())
                && before.clientRoles().keySet().stream()
                        .allMatch(client -> before.roleOf(client) != ClientRole.REVOKED
                                || after.roleOf(client) == ClientRole.REVOKED);
    }

    private static boolean isKnown(String site, ByteString key, Federation federation) {
        return key.equals(federation.siteKeys().get(site))
                || federation.retired().bySite().containsEntry(site, key);
    }

    private static Optional<String> inventedKey(Federation next, Federation former, Set<String> excused) {
        return next.retired().bySite().entries().stream()
                .filter(retired ->
                        !excused.contains(retired.getKey()) && !isKnown(retired.getKey(), retired.getValue(), former))
                .findFirst()
                .map(retired -> "it lists a retired key that site " + retired.getKey() + " never had");
    }

    private static Optional<String> inventedHistory(Federation next, Federation former) {
        boolean retiresAKey = !Set.copyOf(former.retired().bySite().values())
                .containsAll(next.retired().bySite().values());
        return retiresAKey
                        || former.retired().decided().containsAll(next.retired().decided())
                ? Optional.empty()
                : Optional.of("it lets retired keys sign more decisions, though it replaces no key");
    }

    private static Optional<String> swappedClient(Federation next, Federation former) {
        return former.clientKeys().entrySet().stream()
                .filter(client ->
                        !client.getValue().equals(next.clientKeys().getOrDefault(client.getKey(), client.getValue())))
                .findFirst()
                .map(client -> "it gives client " + client.getKey() + " other keys");
    }
}
