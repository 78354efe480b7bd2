package io.quorate.check.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import io.quorate.check.record.Event.Ending;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs {@code ./quorate}: the checker's only way to reach the system. Thread-safe. */
record CommandLine(Path launcher, Path home, Path scratch) {
    private static final int KEPT_ERROR_CHARS = 1_000;

    record Result(long startMillis, long endMillis, Ending ending, int exit, JsonObject reply, String errors) {}

    /** Kills the command at the limit, and then reports the given ending. */
    Result run(List<String> arguments, Duration limit, Ending atLimit) {
        List<String> command = new ArrayList<>(List.of(launcher.toString()));
        command.addAll(arguments);
        // Linux shares the processors among sessions, and each process of a lab has one (journal/test-tiers.md).
        // But Ctrl-C must still reach a lab that is starting.
        if (Collections.indexOfSubList(arguments, List.of("lab", "up")) != 0) {
            command.add(0, "setsid");
        }
        try {
            Path out = Files.createTempFile(scratch, "out", "");
            Path err = Files.createTempFile(scratch, "err", "");
            ProcessBuilder builder =
                    new ProcessBuilder(command).redirectOutput(out.toFile()).redirectError(err.toFile());
            builder.environment().put("QUORATE_HOME", home.toString());
            builder.environment().put("QUORATE_NO_BUILD", "1");
            long startMillis = System.currentTimeMillis();
            Process process = builder.start();
            try {
                boolean exited = process.waitFor(limit.toMillis(), TimeUnit.MILLISECONDS);
                int exit = process.destroyForcibly().waitFor();
                String errors = new String(Files.readAllBytes(err), UTF_8).strip();
                return new Result(
                        startMillis,
                        System.currentTimeMillis(),
                        exited ? Ending.EXITED : atLimit,
                        exit,
                        parse(new String(Files.readAllBytes(out), UTF_8)),
                        errors.substring(0, Math.min(errors.length(), KEPT_ERROR_CHARS)));
            } finally {
                process.destroyForcibly();
                Files.delete(out);
                Files.delete(err);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted in " + arguments, e);
        }
    }

    private static JsonObject parse(String output) {
        try {
            return JsonParser.parseString(output) instanceof JsonObject object ? object : null;
        } catch (JsonParseException notJson) {
            return null;
        }
    }
}
