package io.quorate.lab.command;

import io.quorate.faults.control.Fault;
import io.quorate.faults.control.TaskFilter;
import io.quorate.lab.LabException;
import io.quorate.transport.Units;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that order a site's own processes to misbehave. */
final class InjectionCommands {
    private static final String TARGET = "A site (a) or a machine (a1); in a bundle, this host.";

    private InjectionCommands() {}

    @Command(
            description = "Flip one bit in each task that is hit.",
            footer = {
                "%nExamples:",
                "  quorate lab corrupt a --at map",
                "  quorate lab corrupt b2 --at reduce --rate 0.1"
            })
    static void corrupt(
            @Mixin Home home,
            @Parameters(paramLabel = "TARGET", description = TARGET) String target,
            @Option(names = "--at", required = true, paramLabel = "map|spill|shuffle|reduce|output") Fault.Stage at,
            @Option(names = "--count", paramLabel = "N", description = "Hit exactly N tasks (1).") Optional<Long> count,
            @Option(names = "--rate", paramLabel = "P", description = "Hit each task with chance P, until heal.")
                    Optional<Double> rate,
            @Mixin TaskOptions tasks)
            throws IOException {
        if (count.isPresent() && rate.isPresent()) {
            throw LabException.usage("give --count or --rate, not both");
        }
        if (count.orElse(1L) < 1) {
            throw LabException.usage("--count must be 1 or more");
        }
        long limit = count.orElse(rate.isPresent() ? Long.MAX_VALUE : 1);
        double chance = fraction("--rate", rate.orElse(1.0));
        home.orders().toMachines(target, machine -> new Fault.Corrupt(machine, at, limit, chance, tasks.toFilter()));
    }

    @Command(
            description = "Fail the target's writes as a full disk would, until heal.",
            footer = {"%nExamples:", "  quorate lab fill a --only store"})
    static void fill(
            @Mixin Home home,
            @Parameters(paramLabel = "TARGET", description = TARGET) String target,
            @Option(names = "--only", split = ",", paramLabel = "DISK", description = "journal, store, scratch (all).")
                    List<Fault.Disk> only)
            throws IOException {
        List<Fault.Disk> disks = Objects.requireNonNullElse(only, List.of(Fault.Disk.values()));
        home.orders().toMachines(target, machine -> new Fault.Fill(machine, disks));
    }

    @Command(
            description = "Run the target's tasks at a share of their speed, until heal.",
            footer = {"%nExamples:", "  quorate lab slow b --speed 0.5"})
    static void slow(
            @Mixin Home home,
            @Parameters(paramLabel = "TARGET", description = TARGET) String target,
            @Option(names = "--speed", paramLabel = "SHARE", defaultValue = "0.8", description = "Such as 0.8.")
                    double speed)
            throws IOException {
        home.orders().toMachines(target, machine -> new Fault.Slow(machine, fraction("--speed", speed)));
    }

    @Command(
            description = "Make each of the target's tasks wait before it begins, until heal.",
            footer = {"%nExamples:", "  quorate lab delay a 500ms 3s"})
    static void delay(
            @Mixin Home home,
            @Parameters(index = "0", paramLabel = "TARGET", description = TARGET) String target,
            @Parameters(
                            index = "1..*",
                            arity = "1..*",
                            paramLabel = "TIME",
                            description = "For a map, then for each round of reduces.")
                    List<String> times)
            throws IOException {
        List<Long> millis = times.stream().map(Units::millis).toList();
        home.orders().toMachines(target, machine -> new Fault.Delay(machine, millis));
    }

    @Command(
            description = "Make a site attack the others with its own key, until heal.",
            footer = {"%nExamples:", "  quorate lab lie a --how equivocate"})
    static void lie(
            @Mixin Home home,
            @Parameters(paramLabel = "SITE") String site,
            @Option(
                            names = "--how",
                            required = true,
                            paramLabel = "HOW",
                            description = "equivocate, withhold, trickle, forge, flood, amplify, false-store, echo,"
                                    + " false-seals, stall, invent-names, wrong-bytes or leak.")
                    Fault.Trick trick,
            @Option(
                            names = {"--to", "--from"},
                            split = ",",
                            paramLabel = "SITE",
                            description = "Only these peers are lied to (all).")
                    List<String> peers,
            @Option(
                            names = "--what",
                            split = ",",
                            paramLabel = "KIND",
                            description = "To withhold: votes, reveals, statements, register (the first three).")
                    List<Fault.Withheld> what,
            @Option(
                            names = "--from-statement",
                            paramLabel = "N",
                            description = "Withhold nothing until the site has signed for N stripes of one job.")
                    int fromStatement,
            @Mixin TaskOptions tasks)
            throws IOException {
        List<String> victims = Objects.requireNonNullElse(peers, List.of());
        TaskFilter filter = tasks.toFilter();
        if ((what != null || fromStatement != 0) && trick != Fault.Trick.WITHHOLD) {
            throw LabException.usage("--what and --from-statement go with --how withhold only");
        }
        if (!filter.equals(TaskFilter.ANY) && trick != Fault.Trick.STALL) {
            throw LabException.usage("--job, --round, --task and --after go with --how stall only");
        }
        List<Fault.Withheld> withheld = trick != Fault.Trick.WITHHOLD
                ? List.of()
                : Objects.requireNonNullElse(
                        what, List.of(Fault.Withheld.VOTES, Fault.Withheld.REVEALS, Fault.Withheld.STATEMENTS));
        home.orders().toSite(site, new Fault.Lie(trick, victims, withheld, fromStatement, filter));
    }

    private static double fraction(String option, double value) {
        if (!(value > 0 && value <= 1)) {
            throw LabException.usage("%s must be above 0, and 1 at most", option);
        }
        return value;
    }
}
