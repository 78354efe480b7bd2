package io.quorate.lab.command;

import io.quorate.client.QuorateException;
import io.quorate.faults.control.Fault;
import io.quorate.faults.control.Spelling;
import io.quorate.generator.NightKind;
import io.quorate.lab.LabException;
import io.quorate.lab.data.Damage;
import io.quorate.lab.plan.LabHome;
import io.quorate.lab.site.Checkout;
import io.quorate.lab.site.Lab;
import io.quorate.transport.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** What all commands share: the home, and how errors become one line and an exit code. */
@Command(name = "quorate")
public final class Root {
    @Option(
            names = "--home",
            scope = ScopeType.INHERIT,
            paramLabel = "DIR",
            description = "The lab's folder ($QUORATE_HOME, or ./.quorate).")
    private Path home;

    @Option(
            names = {"-h", "--help"},
            scope = ScopeType.INHERIT,
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    @Command(description = "Stand-in providers on this host, with shaped links and faults.")
    private static final class LabGroup {}

    public static CommandLine commandLine() {
        Root root = new Root();
        CommandLine lab = new CommandLine(new LabGroup());
        CommandLine all = new CommandLine(root).addSubcommand("lab", lab);
        addMethodsOf(new LifeCommands(root), lab);
        addMethodsOf(new DataCommands(root), lab);
        addMethodsOf(new OutageCommands(root), lab);
        addMethodsOf(new InjectionCommands(root), lab);
        addMethodsOf(new DemoCommand(root), all);
        spell(all, Fault.Stage.class);
        spell(all, Fault.Trick.class);
        spell(all, Fault.Withheld.class);
        spell(all, Damage.How.class);
        spell(all, NightKind.class);
        return all.setParameterExceptionHandler((e, arguments) -> report(
                        e.getMessage() + "; see '"
                                + e.getCommandLine().getCommandSpec().qualifiedName() + " --help'",
                        LabException.USAGE))
                .setExecutionExceptionHandler((e, command, parsed) -> report(e));
    }

    /** The home that the user named, if any. */
    public Optional<Path> chosenHome() {
        return Optional.ofNullable(home)
                .or(() -> Optional.ofNullable(System.getenv("QUORATE_HOME"))
                        .filter(text -> !text.isEmpty())
                        .map(Path::of));
    }

    public Lab lab() throws IOException {
        return labAt(chosenHome().orElse(Path.of(".quorate")));
    }

    static Lab labAt(Path home) throws IOException {
        // Canonical, because processes are recognised by the folder that they work in.
        return new Lab(new LabHome(home.toFile().getCanonicalFile().toPath()), Checkout.current());
    }

    private static void addMethodsOf(Object commands, CommandLine parent) {
        CommandLine.IFactory factory = new CommandLine.IFactory() {
            @Override
            public <K> K create(Class<K> type) throws Exception {
                return type.isInstance(commands)
                        ? type.cast(commands)
                        : CommandLine.defaultFactory().create(type);
            }
        };
        CommandLine.getCommandMethods(commands.getClass(), null)
                .forEach(method -> parent.addSubcommand(new CommandLine(method, factory)));
    }

    private static <T extends Enum<T>> void spell(CommandLine commandLine, Class<T> type) {
        commandLine.registerConverter(type, text -> {
            try {
                return Spelling.parse(type, text);
            } catch (IllegalArgumentException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        });
    }

    private static int report(Exception e) throws Exception {
        if (e instanceof LabException failure) {
            return report(failure.getMessage(), failure.exitCode());
        }
        if (e instanceof QuorateException failure) {
            return report(failure.getMessage(), failure.kind().exitCode());
        }
        if (e instanceof ConfigurationException) {
            return report(e.getMessage(), LabException.USAGE);
        }
        if (e instanceof IOException) {
            return report(e.toString(), LabException.FAILED);
        }
        throw e;
    }

    private static int report(String message, int exitCode) {
        System.err.println("quorate: " + message);
        return exitCode;
    }
}
