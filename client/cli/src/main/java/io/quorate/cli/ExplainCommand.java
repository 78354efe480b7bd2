package io.quorate.cli;

import com.google.gson.JsonObject;
import io.quorate.client.JobLog;
import io.quorate.client.JobStatus;
import io.quorate.client.Untrusted;
import io.quorate.transport.Units;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
        name = "explain",
        description = "Tells in plain words where a job's time went, what went wrong, and what was run again.",
        footer = {"%nExamples:", "  quorate explain settle-0104"})
final class ExplainCommand extends LogsCommand {

    @Override
    JsonObject document(JobStatus status, JobLog log) {
        JsonObject document = super.document(status, log);
        document.add("times", TimesReport.document(log.times()));
        document.add("time", PhasesReport.document(log.phases()));
        return document;
    }

    @Override
    List<String> lines(JobStatus status, JobLog log) {
        List<String> lines = new ArrayList<>(List.of(verdict(status), work(status)));
        if (status.stripes().size() > 1) {
            lines.add("It is cut into " + status.stripes().size() + " stripes, each run and certified on its own:");
            StatusReport.stripeLines(status).forEach(line -> lines.add("  stripe " + line));
        }
        lines.addAll(TimesReport.lines(log.times()));
        lines.addAll(PhasesReport.lines(log.phases(), "saw the job bound"));
        if (!log.incidents().isEmpty()) {
            lines.add("What happened, in the words of the sites in brackets:");
            timeline(log.incidents()).forEach(line -> lines.add("  " + line));
        } else if (status.disputes() == 0 && status.reason().isEmpty()) {
            lines.add("No site that answered saw anything go wrong.");
        }
        lines.addAll(StatusReport.failureLines(status));
        if (!status.counters().isEmpty()) {
            lines.add("Its counters, which the receipt covers:");
            status.counters().forEach((name, value) -> lines.add("  " + Untrusted.escaped(name) + " = " + value));
        }
        status.warnings().forEach(warning -> lines.add("Warning: " + warning));
        return lines;
    }

    private String verdict(JobStatus status) {
        String reason = status.reason().orElse("");
        return "Job " + id
                + switch (status.state()) {
                    case RUNNING ->
                        " is running: " + StatusReport.fraction(status.maps()) + " maps and "
                                + StatusReport.fraction(status.reduces()) + " reduces are agreed.";
                    case STALLED -> " is stalled, and has published nothing: " + reason + ".";
                    case COMMITTED ->
                        " is committed. Its receipt verifies, with statements from "
                                + String.join(
                                        ", ", status.outcome().orElseThrow().witnesses()) + ".";
                    case FAILED -> " failed: " + reason + ".";
                    case CANCELLED -> " was " + reason + ".";
                };
    }

    private static String work(JobStatus status) {
        return "It has "
                + Units.count((long) status.maps().total() + status.reduces().total(), "task") + ", "
                + status.disputes() + " of them disputed. Attempts at each site: "
                + StatusReport.pairs(status.attempts()) + ".";
    }
}
