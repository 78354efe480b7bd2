package io.quorate.bench.report;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Every run's figures, in the order in which they were taken. In a file, each series is a line, and lines that start
 * with # are remarks:
 *
 * <pre>ordinary/quorate s=5.51,5.43,5.62 cpu=4.61,4.58,4.7</pre>
 */
public final class Results {
    public static final String SECONDS = "s";
    /** Core-seconds for each 10^9 bytes of input, over all of a contender's processes. */
    public static final String CPU = "cpu";
    /** For each task, over all sites. */
    public static final String ATTEMPTS = "attempts";
    /** Bytes between sites, in percent of one site's intermediate data. */
    public static final String LINKS = "links";

    private final Map<String, Map<String, List<Double>>> series = new LinkedHashMap<>();
    private final List<String> remarks = new ArrayList<>();

    public static Results read(Path file) throws IOException {
        Results results = new Results();
        for (String line : Files.readAllLines(file)) {
            if (line.isBlank() || line.startsWith("#")) {
                continue;
            }
            List<String> words = List.of(line.strip().split(" +", -1));
            for (String word : words.subList(1, words.size())) {
                String[] fields = word.split("[=,]", -1);
                for (int field = 1; field < fields.length; field++) {
                    results.add(words.get(0), fields[0], Double.parseDouble(fields[field]));
                }
            }
        }
        return results;
    }

    public synchronized void add(String name, String measure, double value) {
        series.computeIfAbsent(name, unused -> new LinkedHashMap<>())
                .computeIfAbsent(measure, unused -> new ArrayList<>())
                .add(value);
    }

    public synchronized void remark(String line) {
        remarks.add(line);
    }

    /** Replaces the file in one step, so that a full disk leaves the earlier figures in it. */
    public synchronized void write(Path file) throws IOException {
        StringBuilder text = new StringBuilder();
        remarks.forEach(line -> text.append("# ").append(line).append('\n'));
        series.forEach((name, measures) -> {
            text.append(name);
            measures.forEach((measure, values) -> text.append(
                    values.stream().map(Results::print).collect(Collectors.joining(",", " " + measure + "=", ""))));
            text.append('\n');
        });
        Files.createDirectories(file.toAbsolutePath().getParent());
        Path draft = Files.writeString(file.resolveSibling(file.getFileName() + ".new"), text);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    Set<String> names() {
        return series.keySet();
    }

    /** Empty if it was not measured. */
    List<Double> values(String name, String measure) {
        return series.getOrDefault(name, Map.of()).getOrDefault(measure, List.of()).stream()
                .sorted()
                .toList();
    }

    /** Not a number if it was not measured. */
    public double median(String name, String measure) {
        List<Double> values = values(name, measure);
        return values.isEmpty()
                ? Double.NaN
                : (values.get(values.size() / 2) + values.get((values.size() - 1) / 2)) / 2;
    }

    /** Three digits are more than the noise allows. */
    static String print(double value) {
        return new BigDecimal(value, new MathContext(3)).stripTrailingZeros().toPlainString();
    }
}
