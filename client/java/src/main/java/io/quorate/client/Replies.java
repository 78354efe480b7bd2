package io.quorate.client;

import io.quorate.protocol.model.Federation;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What the sites of a {@link QuorumCall} have said so far. A site is in one of the maps at most.
 *
 * @param refusals of the sites that will not do it
 * @param troubles the last failure of each site that is still being asked
 */
record Replies<T>(
        List<String> asked,
        SortedMap<String, T> answers,
        SortedMap<String, SiteFailure> refusals,
        SortedMap<String, SiteFailure> troubles) {

    static <T> Replies<T> awaitedFrom(List<String> asked) {
        return new Replies<>(asked, new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    }

    Replies<T> withAnswer(String site, T answer) {
        return new Replies<>(asked, with(answers, site, answer), without(refusals, site), without(troubles, site));
    }

    Replies<T> withRefusal(String site, SiteFailure failure) {
        return new Replies<>(asked, without(answers, site), with(refusals, site, failure), without(troubles, site));
    }

    Replies<T> withTrouble(String site, SiteFailure failure) {
        return new Replies<>(asked, without(answers, site), without(refusals, site), with(troubles, site, failure));
    }

    boolean isFinal() {
        return asked.stream().allMatch(this::isSettled);
    }

    boolean isSettled(String site) {
        return answers.containsKey(site) || refusals.containsKey(site);
    }

    boolean isHeard(String site) {
        return isSettled(site) || troubles.containsKey(site);
    }

    boolean allHeard() {
        return asked.stream().allMatch(this::isHeard);
    }

    /** Whether each site has had its say, or cannot. One that is only busy, or is catching up, may still answer. */
    boolean allThatAreUpAnswered() {
        return allHeard() && troubles.values().stream().noneMatch(failure -> failure.kind() == SiteFailure.Kind.OTHER);
    }

    /** What is wrong with each site that has not answered. */
    SortedMap<String, SiteFailure> failures() {
        SortedMap<String, SiteFailure> failures = new TreeMap<>();
        asked.stream()
                .filter(site -> !answers.containsKey(site))
                .forEach(site -> failures.put(
                        site, refusals.getOrDefault(site, troubles.getOrDefault(site, SiteFailure.SILENT))));
        return failures;
    }

    /** The same in words. */
    SortedMap<String, String> missing() {
        return SiteFailure.inWords(failures());
    }

    /** With f+1, a correct site has sent a proof that this client's file cannot verify. */
    long countUnverifiable() {
        return count(SiteFailure.Kind.UNVERIFIABLE_PROOF);
    }

    private long count(SiteFailure.Kind kind) {
        return failures().values().stream()
                .filter(failure -> failure.kind() == kind)
                .count();
    }

    /** For a report on the sites, in which those that all refuse this client would look as if they were down. */
    Replies<T> unlessRefused(String subject, Federation federation) {
        if (answers.size() < federation.witnesses() && refusals.size() >= federation.witnesses()) {
            throw shortfall(subject, federation.witnesses(), federation);
        }
        return this;
    }

    /** Why too few sites answered. It is a refusal only if f+1 sites refuse, since then a correct one does. */
    QuorateException shortfall(String subject, int needed, Federation federation) {
        return shortfall(subject, needed, federation, missing());
    }

    /** The same, for a caller that knows more of what is wrong with each site. */
    QuorateException shortfall(String subject, int needed, Federation federation, SortedMap<String, String> reasons) {
        if (refusals.size() >= federation.witnesses()) {
            return QuorateException.refused(
                    subject + " is refused: " + Claims.inWords(SiteFailure.inWords(refusals), federation.witnesses()));
        }
        return unproven(subject, needed, federation, reasons);
    }

    /** The same, but never a refusal. */
    QuorateException unproven(String subject, int needed, Federation federation, SortedMap<String, String> reasons) {
        return new QuorateException(
                QuorateException.Kind.NO_ANSWER,
                "no proven answer on " + subject + ": it takes " + needed + " of the " + federation.size() + " sites ("
                        + Claims.attributed(reasons) + "). " + remedy(federation),
                federation.epoch() > 0 && troubles.values().stream().anyMatch(SiteFailure::isStarting));
    }

    private String remedy(Federation federation) {
        if (countUnverifiable() + count(SiteFailure.Kind.OTHER_KEY) >= federation.witnesses()) {
            return "Your federation's file seems to be stale, as after a site's key was replaced. Get the current file"
                    + " from an operator, and repeat this; `quorate doctor` compares the files";
        }
        // TLS does not say why it ends a handshake.
        return count(SiteFailure.Kind.HANDSHAKE_REFUSED) > 0
                ? "A site ends the handshake if its federation's file does not list this client; `quorate doctor` tells more"
                : "Mend that, or wait; it is safe to repeat this";
    }

    private static <V> SortedMap<String, V> with(SortedMap<String, V> map, String site, V value) {
        SortedMap<String, V> changed = new TreeMap<>(map);
        changed.put(site, value);
        return changed;
    }

    private static <V> SortedMap<String, V> without(SortedMap<String, V> map, String site) {
        SortedMap<String, V> changed = new TreeMap<>(map);
        changed.remove(site);
        return changed;
    }
}
