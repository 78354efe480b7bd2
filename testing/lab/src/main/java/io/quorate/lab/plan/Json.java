package io.quorate.lab.plan;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Records as JSON. */
public final class Json {
    private static final Gson COMPACT = new GsonBuilder().disableHtmlEscaping().create();
    private static final Gson PRETTY = COMPACT.newBuilder().setPrettyPrinting().create();

    private Json() {}

    public static String line(Object value) {
        return COMPACT.toJson(value);
    }

    public static String document(Object value) {
        return PRETTY.toJson(value);
    }

    public static <T> T parse(String text, Class<T> type) {
        return COMPACT.fromJson(text, type);
    }

    /** A reader sees the old file or the new one, never a part. */
    public static void write(Path file, Object value) throws IOException {
        Files.createDirectories(file.getParent());
        Path draft = Files.createTempFile(file.getParent(), ".", ".draft");
        Files.writeString(draft, document(value) + "\n");
        Files.move(draft, file, ATOMIC_MOVE);
    }
}
