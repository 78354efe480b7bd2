package io.quorate.check;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.gson.Gson;
import io.quorate.check.drive.Run;
import io.quorate.check.judge.Judgement;
import io.quorate.check.record.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** {@code quorate lab check}: records a run, then judges the record. */
@Command(
        name = "quorate lab check",
        sortOptions = false,
        description = "Checks every promise from outside, under load and faults, in a lab of its own.",
        footer = {
            "%nExits 0 if no promise was broken, 5 if one was, and 1 if the check itself could not finish.",
            "%nExamples:",
            "  quorate lab check --duration 10m --seed 7"
        })
public final class Main implements Callable<Integer> {
    private static final Pattern TIME = Pattern.compile("([0-9]{1,9})(ms|s|m|h)");
    private static final Map<String, Long> UNIT_MILLIS = Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L);

    @CommandLine.Spec
    private CommandLine.Model.CommandSpec spec;

    /** The words "lab check", which the launcher passes on. */
    @Parameters(hidden = true, arity = "0..2")
    @SuppressWarnings("unused")
    private List<String> words;

    @Option(names = "--duration", paramLabel = "TIME", defaultValue = "90s", description = "Of the faults (90s).")
    private Duration duration;

    @Option(names = "--seed", paramLabel = "N", description = "Draws the faults, data and requests (at random).")
    private long seed = ThreadLocalRandom.current().nextLong(1_000_000);

    @Option(names = "--workers", paramLabel = "N", description = "Machines in each site; 0 is embedded (0).")
    private int workers;

    @Option(names = "--store", paramLabel = "KIND", defaultValue = "file", description = "file or hdfs (file).")
    private String store;

    @Option(names = "--clients", paramLabel = "N", defaultValue = "8", description = "At once (8).")
    private int clients;

    @Option(
            names = "--large",
            paramLabel = "N",
            defaultValue = "1",
            description = "Large jobs that run alone first, to have their traffic counted (1).")
    private int largeJobs;

    // Without it, five short runs told one lie between them. Off so that earlier seeds keep their meaning. Turn it on
    // for a run after any change to the protocol. See journal/outside-check.md.
    @Option(names = "--lies", description = "The faulty site lies in most episodes, beside its other faults.")
    private boolean manyLies;

    // Gains nine verdicts. Off because it adds minutes to a run, which the build does not have. Turn it on before a
    // release, and after a change to what it covers. See journal/outside-check.md.
    @Option(
            names = "--drills",
            description =
                    "Also tries set-aside records, ranges, priorities, folders, queries and a rebuild of the register.")
    private boolean drills;

    // Gains three verdicts. Off because it replaces the rest of the run, and takes a quarter of an hour. Turn it on
    // before
    // a release, and after a change to epochs or levels. See journal/calling-a-change-off.md.
    @Option(
            names = "--changes",
            description = "In place of all else, takes four sites to seven and to four others, beside a liar.")
    private boolean changes;

    @Option(
            names = "--upgrade-from",
            paramLabel = "CHECKOUT",
            description = "The same, but first upgrades the sites from this built checkout of the release before.")
    private Optional<Path> formerRelease = Optional.empty();

    @Option(
            names = "--record",
            paramLabel = "DIR",
            description = "A new folder for the record (HOME/checks/SEED-TIME).")
    private Path recordFolder;

    @Option(names = "--judge", paramLabel = "DIR", description = "Runs nothing, and judges this record again.")
    private Path judged;

    // Checks a federation on separate machines, where power can really be lost; there is no figure for that gain. Off
    // since somebody else must then start the sites and bring the faults. Turn it on to check a real deployment. See
    // journal/outside-check.md.
    @Option(names = "--attach", description = "Runs only the clients, against the home's own federation.")
    private boolean attach;

    @Option(
            names = "--break",
            paramLabel = "COMMAND",
            description = "Gives the lab this command first, such as 'lie a --how leak', to see a verdict fail.")
    private String standingFault;

    @Option(names = "--home", paramLabel = "DIR", defaultValue = "${env:QUORATE_HOME:-.quorate}")
    private Path home;

    @Option(names = "--json", description = "Prints one JSON document, and no progress.")
    private boolean json;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Shows this help.")
    @SuppressWarnings("unused")
    private boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main())
                .registerConverter(Duration.class, Main::parseTime)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        if (changesSites() && (attach || drills || standingFault != null)) {
            throw new ParameterException(
                    spec.commandLine(), "--changes and --upgrade-from go with none of --attach, --drills and --break");
        }
        Path folder = judged != null ? judged : record();
        Path file = folder.resolve(Recorder.FILE_NAME);
        if (!Files.exists(file)) {
            throw new ParameterException(spec.commandLine(), "there is no record at " + file);
        }
        Judgement judgement = new Judgement(Recorder.parse(Files.readAllLines(file)));
        Path timeline = Files.writeString(folder.resolve("timeline.html"), judgement.timeline());
        System.out.println(
                json ? new Gson().toJson(judgement.summary()) : judgement.report() + "timeline: " + timeline);
        if (judged == null && !attach && !judgement.isBroken()) {
            // The lab's logs and stores are kept only where there is something to explain.
            MoreFiles.deleteRecursively(folder.resolve("lab"), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        if (!judgement.isWhole()) {
            return 1;
        }
        boolean meantToTestAll = judged == null && !attach && !duration.isZero() && !changesSites();
        return judgement.isBroken() ? 5 : meantToTestAll && judgement.leavesUntested() ? 1 : 0;
    }

    private Path record() throws IOException {
        long startMillis = System.currentTimeMillis();
        Path folder = (recordFolder != null ? recordFolder : home.resolve("checks/" + seed + "-" + startMillis))
                .toAbsolutePath();
        if (Files.exists(folder.resolve(Recorder.FILE_NAME))) {
            throw new ParameterException(spec.commandLine(), folder + " already holds a record; name a new folder");
        }
        Run run = new Run(
                Path.of(System.getProperty("quorate.root"), "quorate"),
                Files.createDirectories(folder),
                new Run.Options(
                        seed,
                        duration,
                        clients,
                        workers,
                        store,
                        largeJobs,
                        manyLies,
                        drills,
                        changesSites(),
                        formerRelease.map(Path::toAbsolutePath),
                        standingFault),
                text -> {
                    if (!json) {
                        System.err.printf("%4d s  %s%n", (System.currentTimeMillis() - startMillis) / 1000, text);
                    }
                });
        if (attach) {
            run.against(home.toAbsolutePath());
        } else {
            run.inLab();
        }
        return folder;
    }

    private boolean changesSites() {
        return changes || formerRelease.isPresent();
    }

    private static Duration parseTime(String text) {
        Matcher time = TIME.matcher(text);
        if (!time.matches()) {
            throw new CommandLine.TypeConversionException("write a time as 90s, 5m or 2h");
        }
        return Duration.ofMillis(Long.parseLong(time.group(1)) * UNIT_MILLIS.get(time.group(2)));
    }
}
