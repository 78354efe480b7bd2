package io.quorate.cli;

import java.util.Arrays;

/**
 * Keeps a job's own code, which runs in this process when it is submitted, from choosing the command's exit code.
 * A job that called {@code System.exit(0)} would otherwise tell a scheduler that the night was committed.
 */
final class ExitGuard implements AutoCloseable {
    private final Thread hook;

    ExitGuard(Terminal terminal) {
        hook = new Thread(() -> {
            if (someoneCalledExit()) {
                terminal.error(
                        "the job's code called System.exit, which ended this command early; "
                                + "have it throw an exception instead, and submit again",
                        Main.INTERNAL_ERROR);
                Runtime.getRuntime().halt(Main.INTERNAL_ERROR);
            }
        });
        Runtime.getRuntime().addShutdownHook(hook);
    }

    /** A signal starts the hooks too, but not through this method, and keeps its own exit code. */
    private static boolean someoneCalledExit() {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(frame -> frame.getClassName().equals(Runtime.class.getName())
                        && frame.getMethodName().equals("exit"));
    }

    @Override
    public void close() {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException alreadyEnding) {
            // The hook is running, and decides.
        }
    }
}
