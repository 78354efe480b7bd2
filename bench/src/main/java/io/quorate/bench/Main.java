package io.quorate.bench;

import io.quorate.bench.report.Report;
import io.quorate.bench.report.Results;
import io.quorate.bench.rig.Setting;
import io.quorate.bench.rig.Workbench;
import io.quorate.bench.scenario.Scenario;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The benchmarks' command line. */
@Command(
        name = "bench/run",
        showDefaultValues = true,
        description = "Times Quorate and its peers on fresh data, checks every answer, and judges the bars.")
public final class Main implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO", description = "Of ${COMPLETION-CANDIDATES}. Default: all, about an hour.")
    private List<Scenario> scenarios;

    @Mixin
    private Setting setting;

    @Option(names = "--results", description = "The file for the raw figures. Its chart is put beside it.")
    private Path file = Path.of("target/bench/results.txt");

    @Option(names = "--report", description = "Run nothing: report on the results that are there.")
    private boolean reportOnly;

    @Option(names = "--help", usageHelp = true, description = "Show this help.")
    boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        // The lab's commands run in this process, and what they print is not the report.
        PrintStream out = System.out;
        System.setOut(System.err);
        if (!reportOnly) {
            try (Workbench bench = new Workbench(setting, file)) {
                for (Scenario scenario : scenarios == null ? List.of(Scenario.values()) : scenarios) {
                    scenario.run(bench);
                }
                bench.succeeded();
            }
        }
        out.print(new Report(Results.read(file)).write(file));
        return 0;
    }
}
