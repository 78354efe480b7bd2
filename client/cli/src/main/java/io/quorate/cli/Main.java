package io.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ticker;
import io.quorate.client.Client;
import io.quorate.client.DeliveryClient;
import io.quorate.client.PlanExitedException;
import io.quorate.client.QuorateException;
import io.quorate.client.Untrusted;
import io.quorate.transport.ConfigurationException;
import io.quorate.transport.FederationFile;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExecutionException;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;

/** The {@code quorate} command. docs/reference/cli.md describes it; scripts rely on its names, fields and exit codes. */
@Command(
        name = "quorate",
        description = "Runs map-reduce jobs at several providers, and returns only what f+1 of them computed alike.",
        versionProvider = VersionText.class,
        synopsisSubcommandLabel = "COMMAND",
        footer = {
            "  site     Runs one provider's site: see `quorate site --help`.",
            "  lab      Runs several providers on this host, and breaks them: see `quorate lab --help`.",
            "  demo     Starts a lab, runs a job through a corruption and an outage, and verifies it.",
            "%nExamples:",
            "  quorate dataset put night-0104 /data/banks",
            "  quorate submit settle-0104 --input night-0104 --job settlement",
            "  quorate get settle-0104 result",
            "",
            "Exit codes: 0 done, 1 the job failed or was cancelled, 2 bad usage or unknown name,",
            "3 the name is bound to something else, 4 no answer in time, 5 verification failed."
        })
public final class Main {
    /** Not among the documented codes, so that no script takes a bug of ours for a failed job. */
    static final int INTERNAL_ERROR = 70;

    private static final int HELP_COLUMNS = 110;

    /** What Java makes of bytes in an argument that it cannot decode. Every site would compute with it in their place. */
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private static final List<Class<?>> COMMANDS = List.of(
            DeliverCommand.class,
            DeliveriesCommand.class,
            DatasetCommand.class,
            ExpectCommand.class,
            PrepareCommand.class,
            SubmitCommand.class,
            SqlCommand.class,
            HadoopCommand.class,
            TryCommand.class,
            WaitCommand.class,
            StatusCommand.class,
            JobsCommand.class,
            SitesCommand.class,
            CancelCommand.class,
            OutputCommand.class,
            PruneCommand.class,
            LogsCommand.class,
            ExplainCommand.class,
            GetCommand.class,
            VerifyCommand.class,
            DoctorCommand.class,
            KeysCommand.class,
            FederationCommand.class,
            CompletionCommand.class);

    @Option(
            names = "--home",
            scope = ScopeType.INHERIT,
            paramLabel = "DIR",
            description =
                    "Holds the federation's file and this client's identity. Default: QUORATE_HOME, or ./.quorate")
    private Path home = Path.of(Objects.toString(System.getenv("QUORATE_HOME"), ".quorate"));

    @Option(names = "--json", scope = ScopeType.INHERIT, description = "Prints one JSON document, and no progress.")
    private boolean json;

    @Option(
            names = {"-h", "--help"},
            scope = ScopeType.INHERIT,
            usageHelp = true,
            description = "Shows this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Shows the release, and what must match elsewhere.")
    boolean version;

    private final PrintStream out;
    private final PrintStream err;
    private final List<String> warnings = new CopyOnWriteArrayList<>();

    private final WarmUp warmUp = new WarmUp();
    private Optional<FederationFile> followed = Optional.empty();
    private Supplier<Optional<FederationFile>> newerFile = Optional::empty;
    private BooleanSupplier readerMayLeave = () -> false;

    Main(PrintStream out, PrintStream err) {
        this.out = out;
        this.err = err;
    }

    public static void main(String[] arguments) {
        // Netty would load the flight recorder, only to find that nothing records.
        System.setProperty("io.grpc.netty.shaded.io.netty.jfr.enabled", "false");
        Main main = new Main(System.out, System.err);
        main.readerMayLeave = Main::writesToPipe;
        // A job's own code runs here when it is submitted, and must not print into the results.
        System.setOut(System.err);
        if (!List.of(arguments).contains("verify")) {
            main.warmUp.start();
        }
        int exitCode = main.run(arguments);
        // Exiting in the middle of it would leave the TLS library's temporary file behind.
        main.warmUp.await();
        System.exit(exitCode);
    }

    /** With only the command that the arguments start with, if they do: reading all takes a fifth of a second. */
    CommandLine commandLine(String... arguments) {
        List<Class<?>> named = COMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type != CompletionCommand.class
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        CommandLine root = new CommandLine(this);
        (named.isEmpty() ? COMMANDS : named).forEach(type -> root.addSubcommand(new CommandLine(type)));
        return root.setExpandAtFiles(false).setUsageHelpWidth(HELP_COLUMNS);
    }

    int run(String... arguments) {
        for (String argument : arguments) {
            if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
                json = List.of(arguments).contains("--json");
                return failed(QuorateException.refused("the argument '" + Untrusted.line(argument)
                        + "' is not text in this locale; set LC_ALL, or put such bytes in a file that the job ships"));
            }
        }
        int exitCode = commandLine(arguments)
                .setExecutionStrategy(this::acrossEpochs)
                .setOut(new PrintWriter(out, true, UTF_8))
                .setErr(new PrintWriter(err, true, UTF_8))
                .setParameterExceptionHandler((problem, unused) -> badUsage(problem, arguments))
                .setExecutionExceptionHandler((problem, unusedCommand, unusedResult) -> failed(problem))
                .execute(arguments);
        if (exitCode == 0 && out.checkError() && !readerMayLeave.getAsBoolean()) {
            terminal().complain("the command is done, but its output could not be written; is that disk full?");
            return QuorateException.Kind.REFUSED.exitCode();
        }
        return exitCode;
    }

    /** Every command is safe to repeat, so one that fails while the sites change starts over with the new ones. */
    private int acrossEpochs(ParseResult parsed) {
        NewEpochWait wait = new NewEpochWait(parsed, Ticker.systemTicker());
        while (true) {
            try {
                return new RunLast().execute(parsed);
            } catch (ExecutionException failure) {
                Optional<FederationFile> newer = newerFile.get();
                newerFile = Optional::empty;
                if (newer.isPresent()) {
                    followed = newer;
                } else if (failure.getCause() instanceof QuorateException known
                        && known.meetsNewEpoch()
                        && wait.hasTimeLeft()) {
                    terminal().note("the sites are catching up; starting over");
                } else {
                    throw failure;
                }
            }
        }
    }

    private void watch(Supplier<FederationFile> ofClient) {
        int epoch = ofClient.get().federation().epoch();
        newerFile = () ->
                Optional.of(ofClient.get()).filter(file -> file.federation().epoch() > epoch);
    }

    /** Writing to a pipe fails only once its reader has what it wants, as with {@code head}. */
    private static boolean writesToPipe() {
        try {
            return Files.readSymbolicLink(Path.of("/proc/self/fd/1")).toString().startsWith("pipe:");
        } catch (IOException unknown) {
            return false;
        }
    }

    static Main of(CommandSpec command) {
        return (Main) command.root().userObject();
    }

    Client connect() {
        FederationFile federation = federation();
        warmUp.await();
        Client client = Client.open(federation, home);
        client.onWait(terminal()::note);
        watch(client::federationFile);
        return client;
    }

    DeliveryClient connectForDeliveries() {
        warmUp.await();
        DeliveryClient client = DeliveryClient.open(federation(), home);
        client.onWait(terminal()::note);
        watch(client::federationFile);
        return client;
    }

    /** The home may not have let the client save a newer one. */
    private FederationFile federation() {
        return followed.orElseGet(() -> Client.readFederation(home));
    }

    Path home() {
        return home;
    }

    Terminal terminal() {
        return new Terminal(out, err, json, warnings);
    }

    private int badUsage(ParameterException problem, String... arguments) {
        if (arguments.length == 0) {
            problem.getCommandLine().usage(err);
            return QuorateException.Kind.REFUSED.exitCode();
        }
        json = List.of(arguments).contains("--json");
        String command = problem.getCommandLine().getCommandSpec().qualifiedName();
        return failed(
                QuorateException.refused(Untrusted.line(problem.getMessage()) + "; see `" + command + " --help`"));
    }

    private int failed(Exception problem) {
        if (problem instanceof ConfigurationException mistake) {
            return failed(QuorateException.refused(mistake.getMessage()));
        }
        if (problem instanceof QuorateException known) {
            int exitCode = known.getCause() instanceof PlanExitedException
                    ? INTERNAL_ERROR
                    : known.kind().exitCode();
            terminal().error(known.getMessage(), exitCode);
            return exitCode;
        }
        terminal().error("internal error; please report it: " + problem, INTERNAL_ERROR);
        problem.printStackTrace(err);
        return INTERNAL_ERROR;
    }
}
