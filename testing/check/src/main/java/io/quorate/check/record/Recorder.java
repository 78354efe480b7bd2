package io.quorate.check.record;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes and reads a record: one JSON object a line, such as {@code {"Call": {...}}}. Thread-safe. */
public final class Recorder implements Closeable {
    public static final String FILE_NAME = "record.jsonl";

    private static final Gson GSON = new GsonBuilder().disableHtmlEscaping().create();

    private final Writer out;

    public Recorder(Path folder) throws IOException {
        out = Files.newBufferedWriter(folder.resolve(FILE_NAME), StandardOpenOption.CREATE_NEW);
    }

    public synchronized <E extends Event> E add(E event) {
        JsonObject line = new JsonObject();
        line.add(event.getClass().getSimpleName(), GSON.toJsonTree(event));
        try {
            out.write(GSON.toJson(line) + "\n");
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return event;
    }

    public static List<Event> parse(List<String> lines) {
        List<Event> events = new ArrayList<>();
        for (String line : lines) {
            var entry = JsonParser.parseString(line)
                    .getAsJsonObject()
                    .entrySet()
                    .iterator()
                    .next();
            Class<?> type = Arrays.stream(Event.class.getPermittedSubclasses())
                    .filter(candidate -> candidate.getSimpleName().equals(entry.getKey()))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("no such event: " + entry.getKey()));
            events.add((Event) GSON.fromJson(entry.getValue(), type));
        }
        return events;
    }

    @Override
    public synchronized void close() throws IOException {
        out.close();
    }
}
