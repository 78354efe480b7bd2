package io.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class HelpTest {
    private static final Pattern WORD = Pattern.compile("'[^']*'|\"[^\"]*\"|\\S+");
    private static final List<String> SHELL_OPERATORS = List.of("|", ">", ">>", "&&", "||", "#");

    static Stream<Named<CommandLine>> commands() {
        return below(parser()).map(each -> Named.of(each.getCommandSpec().qualifiedName(), each));
    }

    @ParameterizedTest
    @MethodSource("commands")
    void everyHelpHasAnExampleThatTheCommandAccepts(CommandLine command) {
        String name = command.getCommandSpec().qualifiedName();
        List<String> examples = Stream.of(
                        command.getCommandSpec().usageMessage().footer())
                .dropWhile(line -> !line.endsWith("Examples:"))
                .map(String::strip)
                .filter(line -> (line + " ").startsWith(name + " "))
                .toList();
        assertThat(examples)
                .as("give it footer = {\"%%nExamples:\", \"  %s ...\"}", name)
                .isNotEmpty();
        for (String example : examples) {
            assertThat(command.getUsageMessage(CommandLine.Help.Ansi.OFF))
                    .as("an example must fit one line, to be copied")
                    .contains(example);
            parser().parseArgs(arguments(example));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "sub, submit",
        "dataset ad, adopt",
        "submit id --dea, --deadline",
        "la, lab",
        "lab cor, corrupt",
        "site st, stop"
    })
    void bashCompletesCommandsAndOptions(String typed, String completed, @TempDir Path folder)
            throws IOException, InterruptedException {
        ByteArrayOutputStream script = new ByteArrayOutputStream();
        assertThat(new Main(new PrintStream(script, true, UTF_8), System.err).run("completion"))
                .isZero();
        Path file = Files.write(folder.resolve("completion"), script.toByteArray());
        Process bash = new ProcessBuilder(
                        "bash",
                        "-c",
                        ". \"$0\"; COMP_LINE=\"quorate $1\"; COMP_WORDS=($COMP_LINE);"
                                + " COMP_CWORD=$((${#COMP_WORDS[@]} - 1)); _complete_quorate; echo \"${COMPREPLY[@]}\"",
                        file.toString(),
                        typed)
                .start();
        assertThat(new String(bash.getInputStream().readAllBytes(), UTF_8).strip())
                .isEqualTo(completed);
        assertThat(bash.waitFor()).isZero();
    }

    private static CommandLine parser() {
        return new Main(System.out, System.err).commandLine();
    }

    private static Stream<CommandLine> below(CommandLine command) {
        return Stream.concat(
                Stream.of(command), command.getSubcommands().values().stream().flatMap(HelpTest::below));
    }

    private static String[] arguments(String example) {
        return WORD.matcher(example)
                .results()
                .map(word -> word.group())
                .skip(1)
                .takeWhile(word -> !SHELL_OPERATORS.contains(word))
                .map(word -> word.replaceAll("^['\"]|['\"]$", ""))
                .toArray(String[]::new);
    }
}
