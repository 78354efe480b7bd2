package io.quorate.lab.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class HelpTest {
    static Stream<Named<CommandLine>> commands() {
        return Stream.of(Root.commandLine(), Root.hostCommandLine())
                .flatMap(HelpTest::below)
                .map(each -> Named.of(each.getCommandSpec().qualifiedName(), each));
    }

    @ParameterizedTest
    @MethodSource("commands")
    void everyHelpHasAnExampleThatTheCommandAccepts(CommandLine command) {
        List<String> examples = Stream.of(
                        command.getCommandSpec().usageMessage().footer())
                .dropWhile(line -> !line.endsWith("Examples:"))
                .skip(1)
                .map(String::strip)
                .toList();
        assertThat(examples)
                .as("give it footer = {\"%%nExamples:\", \"  quorate lab ...\"}")
                .anyMatch(example -> example.contains(" " + command.getCommandName()));
        for (String example : examples) {
            CommandLine parser = example.startsWith("host ") ? Root.hostCommandLine() : Root.commandLine();
            parser.parseArgs(example.substring(example.indexOf(' ') + 1).split(" ", -1));
        }
    }

    private static Stream<CommandLine> below(CommandLine command) {
        return command.getSubcommands().values().stream().flatMap(each -> Stream.concat(Stream.of(each), below(each)));
    }
}
