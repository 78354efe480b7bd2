package io.quorate.bench.rig;

import io.quorate.client.Client;
import io.quorate.client.JobRequest;
import io.quorate.client.SiteTimes;
import io.quorate.client.SiteTimes.OfRound;
import io.quorate.client.SiteTimes.OfStripe;
import io.quorate.protocol.wire.MachineView;
import io.quorate.protocol.wire.Specification;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that the benchmark uses and the reference commit lacks. {@code testing/bench/copy-to} replaces this class, so that both
 * versions meet the same faults.
 */
public final class NewerApi {
    /** The maps that sites would keep of every night do not fit on one host's disk. No run reuses any. */
    static final String LAB_OPTIONS = " --set engine.keep_size=1K";

    private NewerApi() {}

    static JobRequest assign(JobRequest request, Assignment assignment) {
        return switch (assignment) {
            case FOUR_SITES -> request.sharingSites(4);
            case TWO_SITES -> request.sharingSites(2);
            case ONE_STRIPE -> request.stripes(1);
        };
    }

    public static void separateSplits(JobRequest request) {
        request.separateSplits();
    }

    static int stripes(Specification specification) {
        return Math.max(1, specification.getStripes());
    }

    static String stepsOf(Client client, String job) {
        return client.log(job).times().entrySet().stream()
                .map(site -> " " + site.getKey() + ":" + stepsOf(site.getValue()))
                .collect(Collectors.joining());
    }

    /** In seconds since the binding: the first map, the last map and the last task of the site's own stripes, and then of its takeovers. */
    private static String stepsOf(SiteTimes site) {
        List<OfStripe> own = site.stripes().stream()
                .filter(each -> each.takeover().isEmpty())
                .toList();
        List<OfStripe> taken = site.stripes().stream()
                .filter(each -> each.takeover().isPresent())
                .toList();
        return (runOf(own)
                        + latest(",signed@", own.stream().map(OfStripe::signed))
                        + latest(",takeover@", taken.stream().map(OfStripe::takeover))
                        + runOf(taken)
                        + latest(",decided@", Stream.of(site.decided())))
                .replaceFirst(",", "");
    }

    private static String runOf(List<OfStripe> stripes) {
        return latest(
                        ",first@",
                        stripes.stream()
                                .flatMap(each -> each.rounds().stream().limit(1))
                                .map(OfRound::firstTask))
                + latest(
                        ",maps@",
                        stripes.stream()
                                .flatMap(each -> each.rounds().stream().limit(1))
                                .map(OfRound::lastTask))
                + latest(
                        ",run@",
                        stripes.stream().flatMap(each -> each.rounds().stream()).map(OfRound::lastTask));
    }

    private static String latest(String label, Stream<Optional<Duration>> moments) {
        return moments.flatMap(Optional::stream)
                .max(Comparator.naturalOrder())
                .map(moment -> "%s%.2f".formatted(label, moment.toMillis() / 1e3))
                .orElse("");
    }

    static boolean isReleased(MachineView machine) {
        return machine.getReleased();
    }
}
