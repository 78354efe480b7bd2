package io.quorate.cli;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.client.PhaseTimes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Collectors;

/** Where each site's machines spent their time, phase by phase, for people and for programs. */
final class PhasesReport {
    private PhasesReport() {}

    static JsonElement document(SortedMap<String, List<PhaseTimes>> sites) {
        return Json.of(Maps.transformValues(sites, phases -> Lists.transform(phases, PhasesReport::phaseDocument)));
    }

    private static JsonObject phaseDocument(PhaseTimes phase) {
        PhaseTimes.Shares shares = phase.shares();
        // Rounding the running totals, and not each share, keeps the sum at 1.
        long computing = thousandths(shares.computing());
        long sending = thousandths(shares.computing() + shares.sending());
        long disk = thousandths(shares.computing() + shares.sending() + shares.disk());
        return Json.object(
                "phase", phase.name(),
                "began", seconds(phase.began()),
                "half", seconds(phase.half()),
                "ninety", seconds(phase.ninety()),
                "last", seconds(phase.last()),
                "shares",
                        Json.object(
                                "computing", computing / 1000.0,
                                "sending", (sending - computing) / 1000.0,
                                "disk", (disk - sending) / 1000.0,
                                "waiting", (1000 - disk) / 1000.0),
                "waitingFor", Maps.transformValues(waits(shares), share -> thousandths(share) / 1000.0),
                "lastMachines", Lists.transform(phase.lastMachines(), PhasesReport::machineDocument),
                "running", phase.running(),
                "machines", phase.machines(),
                "tasks", phase.tasks(),
                "bytes", phase.bytes());
    }

    private static JsonObject machineDocument(PhaseTimes.Late late) {
        return Json.object(
                "machine", late.machine(),
                "why", late.why(),
                "inStep", late.inStep(),
                "finished", seconds(late.finished()),
                "speed", late.speed(),
                "work", late.work());
    }

    private static Map<String, Double> waits(PhaseTimes.Shares shares) {
        Map<String, Double> waits = new LinkedHashMap<>();
        waits.put("task", shares.forTask());
        waits.put("processor", shares.forProcessor());
        waits.put("driver", shares.forDriver());
        waits.put("other", shares.forOther());
        return waits;
    }

    /**
     * None if no site has a phase.
     *
     * @param origin completes "since each site"
     */
    static List<String> lines(SortedMap<String, List<PhaseTimes>> sites, String origin) {
        if (sites.values().stream().allMatch(List::isEmpty)) {
            return List.of();
        }
        Table table = new Table()
                .row(
                        "site",
                        "phase",
                        "began",
                        "half",
                        "90%",
                        "last",
                        "computing",
                        "sending",
                        "disk",
                        "waiting (for)",
                        "last machines");
        sites.forEach((site, phases) -> phases.forEach(phase -> table.row(
                site,
                phase.name() + (phase.running() ? " (so far)" : ""),
                inWords(phase.began()),
                inWords(phase.half()),
                inWords(phase.ninety()),
                inWords(phase.last()),
                percent(phase.shares().computing()),
                percent(phase.shares().sending()),
                percent(phase.shares().disk()),
                describeWaiting(phase.shares()),
                describeLast(phase))));
        List<String> lines = new ArrayList<>(
                List.of(
                        "When the machines had finished, in seconds since each site " + origin
                                + ", and what their cores did up to the 90%. Each row is its site's own word, and unverified:"));
        table.lines().forEach(line -> lines.add("  " + line));
        return lines;
    }

    private static String describeWaiting(PhaseTimes.Shares shares) {
        String causes = waits(shares).entrySet().stream()
                .filter(wait -> wait.getValue() >= 0.015)
                .map(wait -> wait.getKey() + " " + Math.round(100 * wait.getValue()))
                .collect(Collectors.joining(", "));
        return percent(shares.waiting()) + (causes.isEmpty() ? "" : " (" + causes + ")");
    }

    private static String describeLast(PhaseTimes phase) {
        String late = phase.lastMachines().stream()
                .filter(machine -> !machine.inStep())
                .map(machine -> describe(machine, phase))
                .collect(Collectors.joining(", "));
        return late.isEmpty() ? "no tail" : late;
    }

    private static String describe(PhaseTimes.Late late, PhaseTimes phase) {
        if (phase.machines() == 1 && (late.why() == PhaseTimes.Why.MORE_WORK || late.why() == PhaseTimes.Why.WAITING)) {
            return late.machine() + " alone";
        }
        return late.machine() + ": " + late.why()
                + switch (late.why()) {
                    case SLOWER -> " (" + percent(late.speed()) + " of the usual speed)";
                    case MORE_WORK -> " (" + percent(late.work()) + " of the usual)";
                    case FAULT, WAITING -> "";
                };
    }

    private static long thousandths(double share) {
        return Math.round(1000 * share);
    }

    private static String percent(double share) {
        return Math.round(100 * share) + "%";
    }

    private static double seconds(Duration time) {
        return time.toMillis() / 1000.0;
    }

    private static String inWords(Duration time) {
        return String.format(Locale.ROOT, "%.2f", seconds(time));
    }
}
