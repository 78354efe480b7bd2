package io.quorate.bench.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Results as Markdown tables and a chart. */
public record Report(Results results) {
    /** Writes the chart beside the results' file, and returns the tables. */
    public String write(Path resultsFile) throws IOException {
        String name = resultsFile.getFileName().toString().replaceFirst("\\.\\w+$", "");
        Files.writeString(resultsFile.resolveSibling(name + ".svg"), new Chart(results).draw());
        return figures() + "\n" + bars();
    }

    private String figures() {
        StringBuilder table = new StringBuilder("""
                | Median (best to worst run) | Seconds | Core-seconds a GB | Attempts a task | Links, % |
                |---|---|---|---|---|
                """);
        for (String name : results.names()) {
            table.append("| ").append(name);
            for (String measure : List.of(Results.SECONDS, Results.CPU, Results.ATTEMPTS, Results.LINKS)) {
                table.append(" | ").append(spread(name, measure));
            }
            table.append(" |\n");
        }
        return table.toString();
    }

    private String spread(String name, String measure) {
        List<Double> values = results.values(name, measure);
        String median = print(results.median(name, measure));
        if (values.stream().distinct().count() < 2) {
            return median;
        }
        return "%s (%s to %s)".formatted(median, print(values.get(0)), print(values.get(values.size() - 1)));
    }

    private String bars() {
        StringBuilder table = new StringBuilder("""
                | Bar, in seconds unless marked | At most | Median | Worst run | |
                |---|---|---|---|---|
                """);
        for (Bars.Bar bar : Bars.judge(results)) {
            table.append("| %s | %s | %s | %s | %s |\n"
                    .formatted(bar.text(), print(bar.limit()), print(bar.median()), print(bar.worst()), bar.verdict()));
        }
        return table.toString();
    }

    private static String print(double value) {
        return Double.isNaN(value) ? "" : Results.print(value);
    }
}
