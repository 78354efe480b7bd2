package io.quorate.runner;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** A row of needs.txt, which explains the columns. */
record Needs(Pattern classes, int cores, int sharers, int gibibytes, int seconds, int parts, Set<String> options) {
    private static final Set<String> OPTIONS = Set.of("filler", "vectors", "shipped", "hot");

    static List<Needs> parse(List<String> lines) {
        return lines.stream()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .map(Needs::parse)
                .toList();
    }

    private static Needs parse(String line) {
        List<String> words = List.of(line.trim().split(" +", -1));
        if (!line.trim().matches("\\S+( +[1-9][0-9]*){5}( +[a-z]+)*")
                || !OPTIONS.containsAll(words.subList(6, words.size()))) {
            throw new IllegalArgumentException(
                    "needs.txt must have a pattern, five positive numbers and any of " + OPTIONS + ", not: " + line);
        }
        int[] numbers = words.subList(1, 6).stream().mapToInt(Integer::parseInt).toArray();
        Set<String> options = Set.copyOf(words.subList(6, words.size()));
        return new Needs(pattern(words.get(0)), numbers[0], numbers[1], numbers[2], numbers[3], numbers[4], options);
    }

    /** Matches "module/package.Class", or an end of it that follows a slash or a dot. A star is any text. */
    static Pattern pattern(String glob) {
        return Pattern.compile("(.*[/.])?" + Pattern.quote(glob).replace("*", "\\E.*\\Q"));
    }

    static Needs of(String name, List<Needs> rows) {
        return rows.stream()
                .filter(row -> row.classes.matcher(name).matches())
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no row of needs.txt matches " + name));
    }

    boolean isFiller() {
        return options.contains("filler");
    }
}
