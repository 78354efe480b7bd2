package io.quorate.cli;

import com.google.gson.JsonObject;
import io.quorate.client.Client;
import io.quorate.client.Incident;
import io.quorate.client.JobLog;
import io.quorate.client.JobStatus;
import io.quorate.transport.Units;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "logs",
        description = "Prints what the sites noted of a job, and the failing task's input and stack trace.",
        footer = {"%nExamples:", "  quorate logs settle-0104"})
class LogsCommand extends Subcommand {
    @Parameters(paramLabel = "ID")
    String id;

    @Override
    final int run(Client client, Terminal terminal) {
        JobStatus status = client.status(id);
        JobLog log = client.log(id);
        terminal.result(document(status, log), lines(status, log));
        return DONE;
    }

    JsonObject document(JobStatus status, JobLog log) {
        JsonObject document = StatusReport.document(status);
        document.add(
                "incidents",
                Json.of(log.incidents().stream()
                        .map(each -> Json.object(
                                "afterMillis", each.after().toMillis(), "sites", each.sites(), "text", each.text()))
                        .toList()));
        return document;
    }

    List<String> lines(JobStatus status, JobLog log) {
        List<String> lines = new ArrayList<>(timeline(log.incidents()));
        lines.add("job " + id + ": " + status.state()
                + status.reason().map(reason -> ": " + reason).orElse(""));
        lines.addAll(StatusReport.failureLines(status));
        return lines;
    }

    static List<String> timeline(List<Incident> incidents) {
        Table table = new Table();
        incidents.forEach(each -> table.row(
                Units.describeSeconds(each.after()), "[" + String.join(",", each.sites()) + "]", each.text()));
        return table.lines();
    }
}
