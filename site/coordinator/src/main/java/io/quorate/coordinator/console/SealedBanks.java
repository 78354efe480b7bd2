package io.quorate.coordinator.console;

import com.google.common.collect.Maps;
import io.quorate.coordinator.console.DeliveryReport.Delivery;
import io.quorate.coordinator.console.DeliveryReport.State;
import io.quorate.coordinator.delivery.NightSurvey;
import io.quorate.protocol.model.Nights;
import io.quorate.transport.SealCount;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The deliveries of a sealed night, one for each bank.
 *
 * @param due empty if nobody has announced the night. No bank is then at fault
 * @param bound the paths in the night's newest dataset and in those that it was derived from, if it has one
 */
record SealedBanks(NightSurvey survey, Optional<Instant> due, Optional<Set<String>> bound) {
    /** Enough to see a pattern. {@code quorate deliveries} names them all. */
    private static final int MAX_EXAMPLES = 5;

    /**
     * The most pressing first.
     *
     * @param ifUnbound the state of a bank that has closed, and has a file that is not bound
     */
    List<Delivery> deliveries(State ifUnbound, Instant now) {
        return survey.banks().entrySet().stream()
                .map(bank -> deliveryOf(bank.getKey(), bank.getValue(), ifUnbound, now))
                .sorted(Comparator.comparing(Delivery::state)
                        .thenComparing(each -> each.lacking().isEmpty()))
                .toList();
    }

    private Delivery deliveryOf(String code, NightSurvey.Bank bank, State ifUnbound, Instant now) {
        List<String> unbound = due.isEmpty() || bound.isEmpty()
                ? List.of()
                : pathsOf(
                        bank,
                        file -> !bound.get()
                                .contains(Nights.SEALED_BY + file.seal().path()));
        SortedMap<String, List<String>> lacking = new TreeMap<>(Maps.toMap(
                survey.sites(), site -> pathsOf(bank, file -> !file.whole().contains(site))));
        lacking.values().removeIf(List::isEmpty);
        boolean isOverdue =
                due.filter(time -> bound.isPresent() || now.isAfter(time)).isPresent();
        State state;
        if (bank.isClosed()) {
            state = unbound.isEmpty() ? State.IN : ifUnbound;
        } else {
            state = isOverdue ? State.LATE : State.AWAITED;
        }
        long bytes = bank.files().stream()
                .mapToLong(file -> file.seal().content().getLengthBytes())
                .sum();
        return new Delivery(code, state, bank.files().size(), bytes, bank.isClosed() ? unbound : List.of(), lacking);
    }

    private static List<String> pathsOf(NightSurvey.Bank bank, Predicate<SealCount.Holders> isWanted) {
        return bank.files().stream()
                .filter(isWanted)
                .limit(MAX_EXAMPLES)
                .map(file -> file.seal().path())
                .toList();
    }
}
