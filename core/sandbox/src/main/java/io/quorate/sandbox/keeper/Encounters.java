package io.quorate.sandbox.keeper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.sandbox.keeper.Encounter.Kind;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** What a sandbox's tasks have met so far. */
final class Encounters {
    /** The first decides the verdict. All ports are kept, of which there are only 65,536. */
    private static final int MOST_OF_A_KIND = 100;

    private final Map<Kind, TreeSet<String>> met = new EnumMap<>(Kind.class);

    void meet(Kind kind, Object what) {
        TreeSet<String> all = met.computeIfAbsent(kind, first -> new TreeSet<>());
        all.add(what.toString());
        if (all.size() > MOST_OF_A_KIND && kind != Kind.PORT) {
            all.pollLast();
        }
    }

    void meetIf(boolean condition, Kind kind, Object what) {
        if (condition) {
            meet(kind, what);
        }
    }

    boolean include(Kind kind) {
        return met.containsKey(kind);
    }

    /** In the order in which they are judged. */
    List<Encounter> all() {
        return met.keySet().stream()
                .flatMap(kind -> met.get(kind).stream()
                        .map(what -> new Encounter(kind, new String(what.getBytes(ISO_8859_1), UTF_8))))
                .toList();
    }
}
