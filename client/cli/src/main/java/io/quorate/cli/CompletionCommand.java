package io.quorate.cli;

import com.google.common.base.Splitter;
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
        // The launcher gives these to other classpaths, so only their names are known here. A test compares them.
        root.addSubcommand("site", group("found init check run stop rebuild receive approve withdraw"));
        root.addSubcommand(
                "lab",
                group(
                        "up down status generate write-night add-bank deliver damage cut partition kill pause resume restart"
                                + " upgrade add-site retire-site tolerate snapshot rollback"
                                + " wipe corrupt fill lie slow delay heal pack check"));
        root.addSubcommand("demo", CommandSpec.create());
        String script = AutoComplete.bash(root.getCommandName(), root);
        main.terminal().result(Json.object("script", script), List.of(script));
    }

    private static CommandSpec group(String subcommands) {
        CommandSpec group = CommandSpec.create();
        Splitter.on(' ').split(subcommands).forEach(name -> group.addSubcommand(name, CommandSpec.create()));
        return group;
    }
}
