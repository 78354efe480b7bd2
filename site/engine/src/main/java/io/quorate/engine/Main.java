package io.quorate.engine;

import io.quorate.engine.task.MachineSettings;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * The engine's process: {@code Main engine.properties}. It never mends itself. Whatever breaks it ends it,
 * and the coordinator starts another.
 */
public final class Main {
    private static final int BROKEN = 1;
    private static final int BAD_SETTINGS = 2;
    private static final int ALREADY_RUNNING = 3;
    // Spark's own shutdown deletes scratch files, which the next engine would do anyway.
    private static final long SHUTDOWN_SECONDS = 3;

    private Main() {}

    public static void main(String[] arguments) {
        MachineSettings.pinLocaleAndTimeZone();
        EngineProperties settings = readSettings(arguments);
        System.setProperty(MachineSettings.FILE_PROPERTY, arguments[0]);
        try {
            Optional<WorkDirectory> claimed = WorkDirectory.claim(settings.work());
            if (claimed.isEmpty()) {
                System.err.println("engine: another engine is using " + settings.work());
                System.exit(ALREADY_RUNNING);
            }
            try (WorkDirectory work = claimed.orElseThrow()) {
                limitShutdown();
                Thread.setDefaultUncaughtExceptionHandler(Main::threadDied);
                Engine engine = new Engine(settings, work);
                ControlServer server = new ControlServer(engine);
                work.announce(server.port(), server.token());
                String reason = engine.run();
                LoggerFactory.getLogger(Main.class).warn("{}, so the engine ends", reason);
                System.exit(BROKEN);
            }
        } catch (Throwable e) {
            halt("The engine broke", e);
        }
    }

    private static EngineProperties readSettings(String[] arguments) {
        String problem;
        if (arguments.length != 1) {
            problem = "give one argument, the path of its properties file";
        } else if (!Charset.defaultCharset().equals(StandardCharsets.UTF_8)) {
            problem = "start Java with " + String.join(" ", MachineSettings.PINNED_JVM_OPTIONS);
        } else {
            try {
                return EngineProperties.read(Path.of(arguments[0]));
            } catch (IOException e) {
                problem = "cannot read its properties: " + e;
            } catch (IllegalArgumentException e) {
                problem = arguments[0] + ": " + e.getMessage();
            }
        }
        System.err.println("engine: " + problem);
        System.exit(BAD_SETTINGS);
        throw new AssertionError("exit returned");
    }

    /** Spark's shutdown hooks may wait for a task, and the task may be the one that called exit. */
    private static void limitShutdown() {
        Thread deadline = new Thread(
                () -> {
                    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(SHUTDOWN_SECONDS));
                    Runtime.getRuntime().halt(BROKEN);
                },
                "shutdown deadline");
        deadline.setDaemon(true);
        Runtime.getRuntime().addShutdownHook(new Thread(deadline::start));
    }

    /**
     * Spark does not notice when an error ends one of its threads, as any may when a task fills the embedded engine's
     * heap. Without its scheduler's thread it would take jobs and never run them, while pings and probes still passed.
     */
    private static void threadDied(Thread thread, Throwable cause) {
        if (cause instanceof Error) {
            halt("One of the engine's threads has died", cause);
        }
        LoggerFactory.getLogger(Main.class).warn("The thread {} has died", thread.getName(), cause);
    }

    static void halt(String what, Throwable cause) {
        try {
            LoggerFactory.getLogger(Main.class).error(what, cause);
        } finally {
            Runtime.getRuntime().halt(BROKEN);
        }
    }
}
