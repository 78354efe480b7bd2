package io.quorate.lab.site;

import io.quorate.faults.control.Fault;
import io.quorate.faults.control.FaultFolder;
import io.quorate.faults.control.FaultText;
import io.quorate.faults.control.Injection;
import io.quorate.lab.links.ByteCounts;
import io.quorate.lab.links.Direction;
import io.quorate.lab.links.LinkControl;
import io.quorate.lab.plan.LabPlan;
import io.quorate.lab.process.LabProcess;
import io.quorate.lab.process.Role;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;

/** A lab as it is now. The fields' names are those of {@code lab status --json}, which scripts rely on. */
public record LabStatus(
        boolean up,
        int faults,
        long rttMillis,
        long bandwidthBitsPerSecond,
        List<Site> sites,
        List<Link> links,
        List<Link> clientLinks,
        List<ProcessView> processes) {

    /** The tap is null unless the lab was started with {@code --tap}. */
    public record Site(
            String name,
            boolean ready,
            boolean needsInput,
            int workers,
            int cores,
            List<String> machines,
            String store,
            String storeUri,
            String stateDir,
            String storeDir,
            String logDir,
            String console,
            String tap,
            List<ProcessView> processes,
            List<String> activeFaults,
            List<Injection> injections) {}

    public record ProcessView(String role, String name, long pid, boolean paused) {}

    public record Link(String from, String to, long bytes, boolean cut) {}

    public static LabStatus of(Lab lab) throws IOException {
        LabPlan plan = lab.home().plan();
        List<LabProcess> processes = lab.processes().list();
        List<ProcessView> own = processes.stream()
                .filter(process -> process.role() == Role.LINKS)
                .map(process -> view(process, process.name()))
                .toList();
        List<Direction> cuts = own.isEmpty() ? List.of() : cutsOf(plan);
        ByteCounts counts = new ByteCounts(lab.home().byteCounts(), plan.siteNames());
        return new LabStatus(
                !own.isEmpty(),
                plan.faults(),
                plan.roundTripMillis(),
                plan.bitsPerSecond(),
                lab.setups(plan).stream().map(setup -> site(setup, processes)).toList(),
                links(plan, counts, cuts, Direction::isBetweenSites),
                links(plan, counts, cuts, Predicate.not(Direction::isBetweenSites)),
                own);
    }

    public long crossSiteBytes() {
        return links.stream().mapToLong(Link::bytes).sum();
    }

    private static List<Direction> cutsOf(LabPlan plan) {
        try {
            return new LinkControl(plan).cuts();
        } catch (IOException startingOrStopping) {
            return List.of();
        }
    }

    private static List<Link> links(LabPlan plan, ByteCounts counts, List<Direction> cuts, Predicate<Direction> which) {
        return Direction.allAmong(plan.siteNames()).stream()
                .filter(which)
                .map(each -> new Link(each.from(), each.to(), counts.of(each), cuts.contains(each)))
                .toList();
    }

    private static Site site(SiteSetup setup, List<LabProcess> all) {
        List<LabProcess> own =
                all.stream().filter(Target.of(setup.site())::includes).toList();
        boolean canAnswer = own.stream().anyMatch(process -> process.role() == Role.COORDINATOR && !process.paused());
        FaultFolder faults = setup.faults();
        Optional<String> whyNotReady = canAnswer ? setup.console().whyNotReady() : Optional.of("it is down");
        return new Site(
                setup.name(),
                whyNotReady.isEmpty(),
                whyNotReady.filter(Console::needsInput).isPresent(),
                setup.site().workers(),
                setup.site().cores(),
                setup.site().machines(),
                setup.site().store().name().toLowerCase(Locale.ROOT),
                setup.storeUri(),
                setup.folder().state().toString(),
                setup.folder().store().toString(),
                setup.folder().logs().toString(),
                setup.console().url(),
                setup.plan().tap() ? faults.tap().toString() : null,
                own.stream()
                        .map(process -> view(process, nameOf(process, setup)))
                        .toList(),
                faults.standing(Fault.class).stream()
                        .filter(order -> !faults.isSpent(order))
                        .map(order -> FaultText.of(order.fault()))
                        .toList(),
                faults.injections());
    }

    /** An embedded engine is its site's one machine. */
    private static String nameOf(LabProcess process, SiteSetup setup) {
        return process.role() == Role.ENGINE && setup.site().isEmbedded()
                ? setup.site().machines().get(0)
                : process.name();
    }

    private static ProcessView view(LabProcess process, String name) {
        return new ProcessView(process.role().toString(), name, process.pid(), process.paused());
    }
}
