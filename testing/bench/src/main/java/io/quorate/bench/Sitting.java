package io.quorate.bench;

import com.google.common.base.Throwables;
import io.quorate.bench.data.WrongAnswer;
import io.quorate.bench.report.Results;
import io.quorate.bench.rig.Memory;
import io.quorate.bench.rig.Setting;
import io.quorate.bench.rig.WorkFolder;
import io.quorate.bench.rig.Workbench;
import io.quorate.bench.scenario.Scenario;
import io.quorate.transport.Units;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Runs scenarios in turn. However it ends, it leaves the figures so far, and no process and no data. */
final class Sitting {
    /** A failure may quote a job's whole status, which the stack trace has too. */
    private static final int LONGEST_REASON_CHARACTERS = 300;

    private final Setting setting;
    private final Results results;
    private final Path resultsFile;
    private final Interruption interruption;

    Sitting(Setting setting, Results results, Path resultsFile, Interruption interruption) {
        this.setting = setting;
        this.results = results;
        this.resultsFile = resultsFile;
        this.interruption = interruption;
    }

    /** Returns why it stopped, if it did so before the end. */
    Optional<String> hold(List<Scenario> scenarios) throws IOException, InterruptedException {
        Optional<String> stop = Optional.empty();
        try (WorkFolder folder = WorkFolder.claim(setting.work(), setting.sizeBytes())) {
            results.write(resultsFile);
            Workbench bench = new Workbench(setting, folder.path(), results, resultsFile);
            Scenario current = scenarios.get(0);
            try {
                if (setting.touchBytes().isPresent()) {
                    Memory.touch(setting.touchBytes().get());
                }
                for (Scenario scenario : scenarios) {
                    current = scenario;
                    scenario.run(bench);
                }
            } catch (Exception | OutOfMemoryError e) {
                stop = Optional.of("Stopped in " + current + ": "
                        + (interruption.shield() ? "interrupted." : investigate(e, folder)));
            } finally {
                interruption.shield();
                folder.endProcesses();
            }
        }
        // Only now, since the disk may have been full.
        stop.ifPresent(results::remark);
        results.write(resultsFile);
        return stop;
    }

    private String investigate(Throwable failure, WorkFolder folder) throws IOException, InterruptedException {
        failure.printStackTrace(System.err);
        String cause = Throwables.getRootCause(failure).toString().replaceAll("\\s+", " ");
        String reason = "%s. The disk had %s free."
                .formatted(
                        cause.substring(0, Math.min(cause.length(), LONGEST_REASON_CHARACTERS)),
                        Units.describeBytes(folder.freeBytes()));
        folder.endProcesses();
        Path evidence = resultsFile.resolveSibling(resultsFile.getFileName() + ".failure");
        try {
            folder.saveLogs(evidence);
            if (Throwables.getRootCause(failure) instanceof WrongAnswer wrong) {
                copyFiles(wrong.output(), Files.createDirectory(evidence.resolve("wrong-answer")));
            }
            return reason + " See " + evidence + ".";
        } catch (IOException e) {
            return reason + " The logs could not be saved: " + e;
        }
    }

    private static void copyFiles(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.list(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(file.getFileName()));
            }
        }
    }
}
