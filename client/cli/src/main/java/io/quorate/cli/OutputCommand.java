package io.quorate.cli;

import io.quorate.client.Client;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "output",
        description = "Removes jobs' output, which is otherwise kept for ever.",
        footer = {"%nExamples:", "  quorate output rm settle-0104"},
        subcommands = OutputCommand.Remove.class)
final class OutputCommand {
    @Command(
            name = "rm",
            description =
                    "Deletes committed jobs' output at every site. Their IDs stay taken, and copies that were fetched still verify.",
            footer = {"%nExamples:", "  quorate output rm settle-0103 settle-0104"})
    static final class Remove extends Subcommand {
        @Parameters(paramLabel = "ID", arity = "1..*")
        List<String> ids;

        @Override
        int run(Client client, Terminal terminal) {
            client.removeOutput(ids.toArray(String[]::new));
            terminal.result(
                    Json.object("removed", Json.of(ids)),
                    ids.stream()
                            .map(id -> "the output of job " + id + " is removed")
                            .toList());
            return DONE;
        }
    }
}
