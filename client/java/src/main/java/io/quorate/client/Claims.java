package io.quorate.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads what sites say without proof, when any f of them may lie. */
final class Claims {
    private Claims() {}

    /** The sites behind each distinct claim, in order of their first site. */
    static <T> Map<T, List<String>> group(SortedMap<String, T> claims) {
        Map<T, List<String>> groups = new LinkedHashMap<>();
        claims.forEach((site, claim) ->
                groups.computeIfAbsent(claim, unused -> new ArrayList<>()).add(site));
        return groups;
    }

    /** The claim that the most sites make, if they are at least so many. */
    static <T> Optional<T> sharedBy(SortedMap<String, T> claims, int sites) {
        return group(claims).entrySet().stream()
                .filter(group -> group.getValue().size() >= sites)
                .max(Comparator.comparing(group -> group.getValue().size()))
                .map(Map.Entry::getKey);
    }

    /** The highest figure that so many sites reach. With f+1, a correct site claims as much. */
    static long reachedBy(Stream<Long> figures, int sites) {
        return figures.filter(figure -> figure >= 0)
                .sorted(Comparator.reverseOrder())
                .skip(sites - 1L)
                .findFirst()
                .orElse(0L);
    }

    /** The words as plain fact if so many sites use them, and otherwise as each site's own. */
    static String inWords(SortedMap<String, String> claims, int sites) {
        return sharedBy(claims, sites).orElseGet(() -> attributed(claims));
    }

    static String attributed(SortedMap<String, String> claims) {
        return group(claims).entrySet().stream()
                .map(group -> name(group.getValue()) + ": " + group.getKey())
                .collect(Collectors.joining("; "));
    }

    static String name(Collection<String> sites) {
        return (sites.size() == 1 ? "site " : "sites ") + String.join(", ", sites);
    }
}
