package io.quorate.bench;

import io.quorate.bench.report.Report;
import io.quorate.bench.report.Results;
import io.quorate.bench.rig.Setting;
import io.quorate.bench.scenario.Scenario;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The benchmarks' command line. */
@Command(
        name = "testing/bench/run",
        description = "Times Quorate and its peers on fresh data, checks every answer, and judges the bars.",
        footer = "%nA run that fails or is interrupted says why, and keeps its figures. Its processes and data are"
                + " removed; after a failure its logs are put beside the results.")
public final class Main implements Callable<Integer> {
    private static final int STOPPED = 1;

    @Parameters(
            paramLabel = "SCENARIO",
            description = "Of ${COMPLETION-CANDIDATES}. By default all but sweep, which takes some two hours.")
    private List<Scenario> scenarios;

    @Mixin
    private Setting setting;

    @Option(
            names = "--results",
            paramLabel = "FILE",
            description = "For the raw figures (${DEFAULT-VALUE}). Their chart is put beside it.")
    private Path file = Path.of("target/bench/results.txt");

    @Option(names = "--report", description = "Run nothing: report on the results that are there.")
    private boolean reportOnly;

    @Option(names = "--help", usageHelp = true, description = "Show this help.")
    boolean help;

    @Spec
    private CommandSpec command;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main())
                .setExecutionExceptionHandler((e, unused, parsed) ->
                        complain(e instanceof IllegalStateException ? e.getMessage() : e.toString()))
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        // The lab's commands run in this process, and what they print is not the report.
        PrintStream out = System.out;
        System.setOut(System.err);
        try (Interruption interruption = new Interruption()) {
            Optional<String> stop = reportOnly
                    ? Optional.empty()
                    : new Sitting(setting, newResults(), file, interruption)
                            .hold(
                                    scenarios == null
                                            ? List.copyOf(EnumSet.complementOf(EnumSet.of(Scenario.SWEEP)))
                                            : scenarios);
            out.print(new Report(Results.read(file)).write(file));
            return stop.map(reason -> complain(reason + " The figures so far are in " + file + "."))
                    .orElse(0);
        }
    }

    private Results newResults() {
        Results results = new Results();
        List<String> arguments = command.commandLine().getParseResult().originalArgs();
        results.remark(("testing/bench/run " + String.join(" ", arguments)).strip());
        results.remark("At " + System.getProperty("quorate.commit") + "; seed " + setting.seed() + ".");
        return results;
    }

    private static int complain(String message) {
        System.err.println("testing/bench/run: " + message);
        return STOPPED;
    }
}
