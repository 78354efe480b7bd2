package io.quorate.cli;

import java.util.List;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;

@Command(
        name = "completion",
        description = "Prints a script that completes commands and options in bash and zsh.",
        footer = {"%nExamples:", "  quorate completion > ~/.quorate-completion && . ~/.quorate-completion"})
final class CompletionCommand implements Runnable {
    @ParentCommand
    Main main;

    @Spec
    CommandSpec command;

    @Override
    public void run() {
        CommandLine root = command.root().commandLine();
        // The launcher gives these to other classpaths, so only their names are known here.
        List.of("site", "lab", "demo").forEach(name -> root.addSubcommand(name, CommandSpec.create()));
        String script = AutoComplete.bash(root.getCommandName(), root);
        main.terminal().result(Json.object("script", script), List.of(script));
    }
}
