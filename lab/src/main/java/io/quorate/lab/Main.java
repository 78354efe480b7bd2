package io.quorate.lab;

import io.quorate.lab.command.Root;

/** The {@code lab} and {@code demo} commands. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(Root.commandLine().execute(arguments));
    }
}
