package io.quorate.faults.control;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A fault as one line, such as {@code slow machine=a1 speed=0.8}. No value holds a space. This jar
 * joins classpaths that share no parser, so it brings none.
 */
public final class FaultText {
    private FaultText() {}

    public static String of(Fault fault) {
        StringBuilder line = new StringBuilder();
        if (fault instanceof Fault.Corrupt corrupt) {
            line.append("corrupt at=").append(Spelling.of(corrupt.at()));
            append(line, "machine", corrupt.machine());
            append(line, "count", Optional.of(corrupt.count()).filter(count -> count != Long.MAX_VALUE));
            append(line, "rate", Optional.of(corrupt.rate()).filter(rate -> rate < 1));
            append(line, corrupt.tasks());
        } else if (fault instanceof Fault.Fill fill) {
            append(line.append("fill"), "machine", fill.machine());
            append(line, "disks", spelled(fill.disks()));
        } else if (fault instanceof Fault.Slow slow) {
            append(line.append("slow speed=").append(slow.speed()), "machine", slow.machine());
        } else if (fault instanceof Fault.Delay delay) {
            append(line.append("delay"), "machine", delay.machine());
            append(
                    line,
                    "millis",
                    joined(delay.millisByRound().stream().map(String::valueOf).toList()));
        } else if (fault instanceof Fault.Lie lie) {
            line.append("lie how=").append(Spelling.of(lie.trick()));
            append(line, "to", joined(lie.peers()));
            append(line, "what", spelled(lie.withheld()));
            append(line, "from-statement", Optional.of(lie.fromStatement()).filter(number -> number > 0));
            append(line, lie.tasks());
        }
        return line.toString();
    }

    static Fault parse(String line) {
        String[] words = line.strip().split(" ", -1);
        Map<String, String> values = Arrays.stream(words, 1, words.length)
                .map(word -> word.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1], (a, b) -> b, LinkedHashMap::new));
        Optional<String> machine = find(values, "machine");
        return switch (words[0]) {
            case "corrupt" ->
                new Fault.Corrupt(
                        machine,
                        Spelling.parse(Fault.Stage.class, values.get("at")),
                        find(values, "count").map(Long::valueOf).orElse(Long.MAX_VALUE),
                        find(values, "rate").map(Double::valueOf).orElse(1.0),
                        filter(values));
            case "fill" -> new Fault.Fill(machine, constants(values, "disks", Fault.Disk.class));
            case "slow" -> new Fault.Slow(machine, Double.parseDouble(values.get("speed")));
            case "delay" ->
                new Fault.Delay(
                        machine,
                        list(values, "millis").stream().map(Long::valueOf).toList());
            case "lie" ->
                new Fault.Lie(
                        Spelling.parse(Fault.Trick.class, values.get("how")),
                        list(values, "to"),
                        constants(values, "what", Fault.Withheld.class),
                        find(values, "from-statement").map(Integer::valueOf).orElse(0),
                        filter(values));
            default -> throw new IllegalArgumentException("no such fault: " + line);
        };
    }

    private static void append(StringBuilder line, TaskFilter tasks) {
        append(line, "job", tasks.job());
        append(line, "round", tasks.round());
        append(line, "task", tasks.index());
        append(line, "from", Optional.of(tasks.notBeforeEpochMillis()).filter(millis -> millis > 0));
    }

    private static TaskFilter filter(Map<String, String> values) {
        return new TaskFilter(
                find(values, "job"),
                find(values, "round").map(Integer::valueOf),
                find(values, "task").map(Integer::valueOf),
                find(values, "from").map(Long::valueOf).orElse(0L));
    }

    private static void append(StringBuilder line, String key, Optional<?> value) {
        value.ifPresent(present -> line.append(' ').append(key).append('=').append(present));
    }

    private static Optional<String> joined(List<String> words) {
        return words.isEmpty() ? Optional.empty() : Optional.of(String.join(",", words));
    }

    private static Optional<String> spelled(List<? extends Enum<?>> constants) {
        return joined(constants.stream().map(Spelling::of).toList());
    }

    private static <T extends Enum<T>> List<T> constants(Map<String, String> values, String key, Class<T> type) {
        return list(values, key).stream()
                .map(word -> Spelling.parse(type, word))
                .toList();
    }

    private static Optional<String> find(Map<String, String> values, String key) {
        return Optional.ofNullable(values.get(key));
    }

    private static List<String> list(Map<String, String> values, String key) {
        return find(values, key).map(text -> List.of(text.split(",", -1))).orElse(List.of());
    }
}
