package io.quorate.cli;

import com.google.common.collect.Lists;
import io.quorate.client.Client;
import io.quorate.client.QuorateException;
import io.quorate.client.Upkeep;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "doctor",
        description = "Checks keys, peers, clocks, versions, engines and stores, and says how to mend each. Exits 4 if"
                + " anything needs mending.",
        footer = {"%nExamples:", "  quorate doctor", "  quorate doctor --wait 2m"})
final class DoctorCommand extends Subcommand {
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "Keeps looking for so long, until all is well. For after a start.")
    Duration patience = Duration.ZERO;

    @Override
    int run(Client client, Terminal terminal) {
        Path home = Main.of(command).home();
        FederationFile federation = client.federationFile();
        long startNanos = System.nanoTime();
        Upkeep.Checkups checkups = client.upkeep().examine();
        while (!DoctorFindings.of(federation, checkups).isEmpty()
                && Duration.ofNanos(System.nanoTime() - startNanos).compareTo(patience) < 0) {
            LockSupport.parkNanos(BETWEEN_TRIES.toNanos());
            checkups = client.upkeep().examine();
        }
        List<DoctorFindings.Problem> problems = new ArrayList<>(DoctorFindings.of(federation, checkups));
        Path keys = home.resolve(Identity.CLIENT_FOLDER);
        if (Identity.isExposed(keys)) {
            problems.add(new DoctorFindings.Problem(
                    "keys",
                    "other users may read this client's private keys",
                    "chmod 600 " + keys.resolve(Identity.FILE)));
        }
        List<DoctorFindings.Problem> warnings = DoctorFindings.warnings(checkups);
        List<String> examined = List.copyOf(checkups.bySite().keySet());
        terminal.result(
                Json.object(
                        "healthy", problems.isEmpty(),
                        "examined", examined,
                        "fingerprint", federation.fingerprint(),
                        "problems", Lists.transform(problems, DoctorCommand::json),
                        "warnings", Lists.transform(warnings, DoctorCommand::json)),
                lines(problems, warnings, examined));
        return problems.isEmpty() ? DONE : QuorateException.Kind.NO_ANSWER.exitCode();
    }

    private static Object json(DoctorFindings.Problem problem) {
        return Json.object("subject", problem.subject(), "finding", problem.finding(), "remedy", problem.remedy());
    }

    private static List<String> lines(
            List<DoctorFindings.Problem> problems, List<DoctorFindings.Problem> warnings, List<String> examined) {
        Table table = new Table();
        for (String subject : DoctorFindings.SUBJECTS) {
            List<DoctorFindings.Problem> own = problems.stream()
                    .filter(each -> each.subject().equals(subject))
                    .toList();
            if (own.isEmpty()) {
                table.row(
                        subject,
                        examined.isEmpty() ? "unknown" : "ok",
                        examined.isEmpty() ? "" : "at " + String.join(", ", examined));
            }
            own.forEach(
                    each -> table.row(subject, "PROBLEM", each.finding()).row("", "", "to mend it: " + each.remedy()));
        }
        warnings.forEach(each ->
                table.row(each.subject(), "warning", each.finding()).row("", "", "to mend it: " + each.remedy()));
        return table.lines();
    }
}
