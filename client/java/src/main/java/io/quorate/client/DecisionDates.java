package io.quorate.client;

import com.google.common.collect.Iterables;
import io.quorate.transport.wire.DatesReply;
import io.quorate.transport.wire.DatesRequest;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/** When names were bound. A decision holds no time, so this goes by the sites' clocks. */
record DecisionDates(Sites sites) {
    /** Within what a site takes in one request. */
    private static final int NAMES_AT_ONCE = 2_000;

    /** The latest time that the clocks of f+1 sites have reached. So no f clocks that are ahead can make anything seem older. */
    Instant now() {
        int witnesses = sites.federation().witnesses();
        long epochMillis = Claims.reachedBy(ask(List.of()).stream().map(DatesReply::getNowEpochMillis), witnesses);
        if (epochMillis == 0) {
            throw QuorateException.noAnswer(
                    "fewer than " + witnesses + " sites have told the time; `quorate doctor` says why");
        }
        return Instant.ofEpochMilli(epochMillis);
    }

    /** Without the names that too few sites can date. */
    Map<String, Instant> of(Collection<String> names) {
        Map<String, Instant> dates = new HashMap<>();
        for (List<String> page : Iterables.partition(names, NAMES_AT_ONCE)) {
            Collection<DatesReply> answers = ask(page);
            for (int index = 0; index < page.size(); index++) {
                int place = index;
                witnessed(
                                answers.stream().mapToLong(answer -> answer.getEpochMillis(place)),
                                sites.federation().faults())
                        .ifPresent(date -> dates.put(page.get(place), date));
            }
        }
        return dates;
    }

    /** The time by which f+1 sites knew of it. So no liar, and no wrong clock, can make anything seem older than it is. */
    static Optional<Instant> witnessed(LongStream epochMillis, int faults) {
        return epochMillis
                .filter(millis -> millis > 0)
                .sorted()
                .skip(faults)
                .mapToObj(Instant::ofEpochMilli)
                .findFirst();
    }

    private Collection<DatesReply> ask(List<String> names) {
        DatesRequest request = DatesRequest.newBuilder().addAllNames(names).build();
        try (QuorumCall<DatesReply> quorumCall =
                sites.quorumCall(site -> site.ask().dates(request))) {
            return quorumCall
                    .gather(
                            sites.allButFaulty(),
                            Patience.after(sites.patience().answer()))
                    .answers()
                    .values()
                    .stream()
                    .filter(answer -> answer.getEpochMillisCount() == names.size())
                    .toList();
        }
    }
}
