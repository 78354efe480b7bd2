package io.quorate.cli;

import io.quorate.client.Client;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that talks to the sites. */
abstract class Subcommand implements Callable<Integer> {
    static final int DONE = 0;

    @Spec
    CommandSpec command;

    /** Returns the exit code. */
    abstract int run(Client client, Terminal terminal);

    @Override
    public final Integer call() {
        Main main = Main.of(command);
        try (Client client = main.connect()) {
            return run(client, main.terminal());
        }
    }
}
