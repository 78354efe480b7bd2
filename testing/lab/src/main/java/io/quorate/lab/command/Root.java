package io.quorate.lab.command;

import io.quorate.client.QuorateException;
import io.quorate.faults.control.Fault;
import io.quorate.faults.control.Spelling;
import io.quorate.generator.NightKind;
import io.quorate.lab.LabException;
import io.quorate.lab.data.Damage;
import io.quorate.transport.ConfigurationException;
import io.quorate.transport.Units;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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

    // The launcher gives "lab check" to a module of its own, which knows nothing of this one.
    @Command(
            description = "Stand-in providers on this host, with shaped links and faults.",
            footer = {
                "  check      Check every promise from outside, under load and faults.",
                "%nExamples:",
                "  quorate lab up",
                "  quorate lab corrupt a --at map",
                "  quorate lab down"
            })
    private static final class LabGroup {}

    /** With only the lab's command that the arguments start with, if they do: reading all takes a third of a start. */
    public static CommandLine commandLine(String... arguments) {
        CommandLine lab = new CommandLine(new LabGroup());
        CommandLine all = new CommandLine(new Root()).addSubcommand("lab", lab);
        List<Method> methods = Stream.of(
                        LifeCommands.class,
                        ReshapeCommands.class,
                        DataCommands.class,
                        OutageCommands.class,
                        InjectionCommands.class,
                        PackCommand.class)
                .flatMap(type -> CommandLine.getCommandMethods(type, null).stream())
                .toList();
        List<Method> named = methods.stream()
                .filter(method ->
                        arguments.length > 1 && arguments[0].equals("lab") && arguments[1].equals(nameOf(method)))
                .toList();
        (named.isEmpty() ? methods : named).forEach(method -> lab.addSubcommand(new CommandLine(method)));
        addMethodsOf(DemoCommand.class, all);
        return withSharedRules(all);
    }

    /** The commands of a bundle's {@code host} script. */
    public static CommandLine hostCommandLine() {
        CommandLine all = new CommandLine(new Root()).setCommandName("host");
        addMethodsOf(HostCommands.class, all);
        addMethodsOf(InjectionCommands.class, all);
        return withSharedRules(all);
    }

    private static CommandLine withSharedRules(CommandLine all) {
        spell(all, Fault.Stage.class);
        spell(all, Fault.Disk.class);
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

    Optional<Path> home() {
        return Optional.ofNullable(home);
    }

    private static String nameOf(Method command) {
        String given = command.getAnnotation(Command.class).name();
        return given.equals(CommandLine.Model.CommandSpec.DEFAULT_COMMAND_NAME) ? command.getName() : given;
    }

    private static void addMethodsOf(Class<?> commands, CommandLine parent) {
        CommandLine.getCommandMethods(commands, null).forEach(method -> parent.addSubcommand(new CommandLine(method)));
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
        if (e instanceof ConfigurationException || e instanceof Units.BadQuantity) {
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
