package io.quorate.lab;

import io.quorate.lab.command.Root;
import io.quorate.lab.hosts.Bundle;

/** The {@code lab} and {@code demo} commands, or those of a bundle's {@code host} script. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit((Bundle.current().isPresent() ? Root.hostCommandLine() : Root.commandLine(arguments))
                .execute(arguments));
    }
}
