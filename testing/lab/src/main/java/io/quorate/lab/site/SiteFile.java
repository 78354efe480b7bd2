package io.quorate.lab.site;

import io.quorate.lab.plan.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A site.toml in the making. Keys are given in full, such as {@code timing.scrub}. */
public final class SiteFile {
    // Longest first, since the rest of a key may itself hold dots.
    private static final List<String> TABLES = List.of(
            "console_access",
            "deliveries.quotas",
            "deliveries",
            "engine.environment",
            "engine.spark",
            "store.hadoop",
            "engine",
            "jobs",
            "peers",
            "store",
            "timing");

    private final Map<String, Map<String, String>> tables = new TreeMap<>();

    /** JSON's texts, numbers and lists are TOML's too. */
    public void put(String key, Object value) {
        Object plain = value instanceof Number || value instanceof Collection ? value : value.toString();
        putToml(key, Json.line(plain));
    }

    /** Takes a value as the file has it, but a text needs no quotes. */
    public void putText(String key, String text) {
        putToml(key, text.matches("true|false|0|[1-9]\\d{0,17}|\\[.*]|\".*\"") ? text : Json.line(text));
    }

    private void putToml(String key, String value) {
        String table = TABLES.stream()
                .filter(name -> key.startsWith(name + "."))
                .findFirst()
                .orElse("");
        tables.computeIfAbsent(table, name -> new TreeMap<>())
                .put(table.isEmpty() ? key : key.substring(table.length() + 1), value);
    }

    public void write(Path file) throws IOException {
        StringBuilder text = new StringBuilder("# Written anew at every start. Change it with --set.\n");
        tables.forEach((table, values) -> {
            text.append(table.isEmpty() ? "" : "\n[" + table + "]\n");
            values.forEach((key, value) -> text.append(key.matches("\\w+") ? key : Json.line(key))
                    .append(" = ")
                    .append(value)
                    .append('\n'));
        });
        Files.writeString(file, text);
    }
}
