package io.quorate.cli;

import com.google.common.collect.Lists;
import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import io.quorate.client.Client;
import io.quorate.client.QuorateException;
import io.quorate.client.SitesReport;
import io.quorate.client.Untrusted;
import io.quorate.protocol.wire.DatasetCustody;
import io.quorate.protocol.wire.Kept;
import io.quorate.protocol.wire.KeptOutputs;
import io.quorate.protocol.wire.MachineView;
import io.quorate.protocol.wire.OutputCustody;
import io.quorate.protocol.wire.PeerView;
import io.quorate.protocol.wire.SiteView;
import io.quorate.transport.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "sites",
        description = "Shows each site's health, machines and losses.",
        footer = {"%nExamples:", "  quorate sites"},
        subcommands = SitesCommand.Release.class)
final class SitesCommand extends Subcommand {
    /** Four times the machines of the largest site planned for, and a bound on what a liar can make us print. */
    private static final int MAX_ITEMS = 1_000;

    @Override
    int run(Client client, Terminal terminal) {
        SitesReport report = client.sites();
        Table table = new Table().row("SITE", "STATE", "MACHINES", "JAVA", "LEVEL", "KEPT MAP OUTPUT");
        List<String> notes = new ArrayList<>();
        JsonArray documents = new JsonArray();
        for (String site : report.federation().sites()) {
            boolean answered = report.views().containsKey(site);
            SiteView view = report.views().getOrDefault(site, SiteView.getDefaultInstance());
            String state = answered ? stateOf(view) : "unreachable";
            List<String> remarks =
                    answered ? remarks(view) : List.of(report.unreachable().get(site));
            long working = view.getMachinesList().stream()
                    .filter(machine ->
                            machine.getAlive() && machine.getProblem().isEmpty())
                    .count();
            table.row(
                    site,
                    state,
                    answered ? working + "/" + view.getMachinesCount() : "",
                    Untrusted.line(view.getJavaVersion()),
                    answered ? LevelFindings.inWords(view.getLevel()) : "",
                    ageOf(view.getKept())
                            .map(age -> Units.describeBytes(bytesOf(view.getKept())) + " of "
                                    + Units.describeBytes(
                                            Math.max(0, view.getKept().getLimitBytes())) + ", for "
                                    + "%d h %d min".formatted(age.toHours(), age.toMinutesPart()))
                            .orElse(""));
            remarks.forEach(remark -> notes.add(site + ": " + remark));
            documents.add(document(site, state, view, remarks));
        }
        List<String> warnings = warnings(report);
        List<String> lines = new ArrayList<>(table.lines());
        lines.addAll(notes);
        warnings.forEach(warning -> lines.add("warning: " + warning));
        terminal.result(
                Json.object(
                        "faults",
                        report.federation().faults(),
                        "epoch",
                        report.federation().epoch(),
                        "sites",
                        documents,
                        "warnings",
                        warnings),
                lines);
        return report.views().isEmpty() ? QuorateException.Kind.NO_ANSWER.exitCode() : DONE;
    }

    private static long bytesOf(Kept kept) {
        return Math.max(
                0,
                kept.getLayoutsList().stream().mapToLong(KeptOutputs::getBytes).sum());
    }

    /** Of the oldest output, if any is kept. */
    private static Optional<Duration> ageOf(Kept kept) {
        return kept.getLayoutsList().stream()
                .filter(layout -> layout.getOutputs() > 0)
                .map(layout -> Math.max(0, layout.getSinceEpochMillis()))
                .min(Long::compare)
                .map(since -> Duration.ofSeconds(Math.max(0, System.currentTimeMillis() - since) / 1_000));
    }

    private static String stateOf(SiteView view) {
        if (LevelFindings.isLeftBehind(view)) {
            return "behind";
        }
        if (!view.getCaughtUp()) {
            return "catching up";
        }
        if (!view.getCustody().getRestoring().isEmpty()) {
            return "restoring";
        }
        if (!view.getImpediment().isEmpty() || !view.getRefusal().isEmpty()) {
            return "not ready";
        }
        return view.getCustody().getNeedsInput().isEmpty() ? "ready" : "needs input";
    }

    private static List<String> warnings(SitesReport report) {
        List<String> warnings = new ArrayList<>();
        if (report.ready().size() < report.federation().quorum()) {
            warnings.add("only " + report.ready().size() + " of "
                    + report.federation().size()
                    + " sites answer and have caught up; accepting or finishing a job takes "
                    + report.federation().quorum());
        }
        report.javaWarning().ifPresent(warnings::add);
        LevelFindings.of(report.federation(), report.views()).forEach(finding -> warnings.add(finding.words()));
        return warnings;
    }

    /** All that is amiss, by the site's own account. */
    private static List<String> remarks(SiteView view) {
        List<String> remarks = new ArrayList<>();
        if (!view.getRefusal().isEmpty()) {
            remarks.add("refuses new names: " + view.getRefusal());
        }
        if (!view.getChangeOfSites().isEmpty()) {
            remarks.add("is about to " + view.getChangeOfSites());
        }
        if (!view.getImpediment().isEmpty()) {
            remarks.add("cannot compute: " + view.getImpediment());
        }
        if (!view.getCustody().getRestoring().isEmpty()) {
            remarks.add("counts among the faulty sites for now: "
                    + view.getCustody().getRestoring());
        }
        if (!view.getCustody().getNeedsInput().isEmpty()) {
            remarks.add("take no other site down: " + view.getCustody().getNeedsInput());
        }
        first(view.getDoubtsList()).forEach(doubt -> remarks.add(doubt.getExplanation()));
        if (view.getDoubtCount() > view.getDoubtsCount()) {
            remarks.add("abstains on " + Units.count(view.getDoubtCount(), "name") + " in all");
        }
        remarks.addAll(first(view.getCustody().getGivenUpList()));
        long released =
                view.getMachinesList().stream().filter(MachineView::getReleased).count();
        if (released > 0) {
            remarks.add("has given back its executors on " + Units.count(released, "machine") + " until there is work");
        }
        ExposedMachines.readingKeys(view).ifPresent(remarks::add);
        for (MachineView machine : first(view.getMachinesList())) {
            if (!machine.getProblem().isEmpty()) {
                remarks.add("machine " + machine.getName() + " cannot run a task: " + machine.getProblem());
            }
            if (!machine.getQuarantineReason().isEmpty()) {
                remarks.add("machine " + machine.getName() + " is quarantined: " + machine.getQuarantineReason());
            }
        }
        for (PeerView peer : first(view.getPeersList())) {
            if (peer.getSilent()) {
                remarks.add("hears nothing from " + peer.getName());
            }
            if (peer.getDemerits() != 0) {
                remarks.add("trusts " + peer.getName() + " less: " + peer.getLastDemerit());
            }
        }
        for (DatasetCustody dataset : first(view.getCustody().getDatasetsList())) {
            if (!dataset.getProblem().isEmpty()) {
                remarks.add("does not hold dataset " + dataset.getName() + ": " + dataset.getProblem());
            }
        }
        for (OutputCustody output : first(view.getCustody().getShortOutputsList())) {
            remarks.add("job " + output.getJobId() + " has " + Units.count(output.getShortParts(), "part")
                    + " with too few copies" + (output.getRestoring() ? "; restoring them" : ""));
        }
        return Lists.transform(remarks, Untrusted::line);
    }

    private static JsonObject document(String site, String state, SiteView view, List<String> remarks) {
        return Json.object(
                "name",
                site,
                "state",
                state,
                "javaVersion",
                Untrusted.line(view.getJavaVersion()),
                "level",
                Json.object(
                        "inForce", view.getLevel().getInForce(),
                        "oldest", view.getLevel().getOldest(),
                        "newest", view.getLevel().getNewest(),
                        "approved", view.getLevel().getApproved()),
                "machines",
                Lists.transform(
                        first(view.getMachinesList()),
                        machine -> Json.object(
                                "name",
                                Untrusted.line(machine.getName()),
                                "alive",
                                machine.getAlive(),
                                "released",
                                machine.getReleased(),
                                "readsKeys",
                                machine.getReadsKeys(),
                                "exposesStore",
                                machine.getExposesStore(),
                                "problem",
                                Optional.of(Untrusted.line(machine.getProblem()))
                                        .filter(text -> !text.isEmpty()),
                                "quarantined",
                                !machine.getQuarantineReason().isEmpty(),
                                "reason",
                                Optional.of(Untrusted.line(machine.getQuarantineReason()))
                                        .filter(text -> !text.isEmpty()))),
                "peers",
                Lists.transform(
                        first(view.getPeersList()),
                        peer -> Json.object(
                                "name", Untrusted.line(peer.getName()),
                                "silent", peer.getSilent(),
                                "demerits", peer.getDemerits())),
                "kept",
                Json.object(
                        "bytes", bytesOf(view.getKept()),
                        "limitBytes", view.getKept().getLimitBytes(),
                        "ageSeconds", ageOf(view.getKept()).map(Duration::toSeconds)),
                "doubts",
                Json.object(
                        "count",
                        view.getDoubtCount(),
                        "names",
                        Lists.transform(first(view.getDoubtsList()), doubt -> Untrusted.line(doubt.getName()))),
                "remarks",
                remarks);
    }

    private static <T> List<T> first(List<T> items) {
        return items.subList(0, Math.min(MAX_ITEMS, items.size()));
    }

    @Command(
            name = "release",
            description = "Ends a machine's quarantine.",
            footer = {"%nExamples:", "  quorate sites release a2"})
    static final class Release extends Subcommand {
        @Parameters(paramLabel = "MACHINE")
        String machine;

        @Option(
                names = "--site",
                paramLabel = "SITE",
                description = "Needed if several sites have a machine of this name.")
        Optional<String> site = Optional.empty();

        @Override
        int run(Client client, Terminal terminal) {
            String owner = site.orElseGet(() -> owner(client.sites()));
            client.release(owner, machine);
            terminal.result(
                    Json.object("site", owner, "machine", machine, "released", true),
                    List.of("site " + owner + " has released machine " + machine));
            return DONE;
        }

        private String owner(SitesReport report) {
            List<String> owners = report.views().keySet().stream()
                    .filter(name -> report.views().get(name).getMachinesList().stream()
                            .anyMatch(each -> each.getName().equals(machine)
                                    && !each.getQuarantineReason().isEmpty()))
                    .toList();
            if (owners.size() == 1) {
                return owners.get(0);
            }
            if (owners.isEmpty() && !report.unreachable().isEmpty()) {
                throw QuorateException.noAnswer(
                        "no site that answers has " + machine + " in quarantine, and these do not answer: "
                                + String.join(", ", report.unreachable().keySet()));
            }
            throw QuorateException.refused(
                    owners.isEmpty()
                            ? "no site has " + machine + " in quarantine; `quorate sites` shows the machines that are"
                            : "sites " + String.join(", ", owners) + " each have " + machine
                                    + " in quarantine; add --site");
        }
    }
}
