package io.quorate.bench.report;

import java.util.List;

/** An SVG of the contests and the main number: a bar for each median time, with a line from best to worst run. */
record Chart(Results results) {
    private static final String SHOWN = "(ordinary|quarter-end|wordcount|sort|cold|dark|garbage)/(?!silence)[^/]+";
    private static final int ROW_PIXELS = 20;
    private static final int LABEL_PIXELS = 230;
    private static final int LONGEST_BAR_PIXELS = 480;
    private static final int WIDTH_PIXELS = 780;

    String draw() {
        List<String> names =
                results.names().stream().filter(name -> name.matches(SHOWN)).toList();
        double longest = names.stream().mapToDouble(this::worst).max().orElse(1);
        StringBuilder rows = new StringBuilder();
        int top = ROW_PIXELS;
        for (String group : names.stream().map(Chart::groupOf).distinct().toList()) {
            top += ROW_PIXELS / 2;
            for (String name : names) {
                if (groupOf(name).equals(group)) {
                    rows.append(row(name, top, LONGEST_BAR_PIXELS / longest));
                    top += ROW_PIXELS;
                }
            }
        }
        return """
                <svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="13">
                <rect width="100%%" height="100%%" fill="white"/>
                <text x="%d" y="16" font-weight="bold">Seconds to the result: median, and best to worst run</text>
                %s</svg>
                """.formatted(WIDTH_PIXELS, top + ROW_PIXELS / 2, LABEL_PIXELS, rows);
    }

    private String row(String name, int top, double pixelsPerSecond) {
        double median = results.median(name, Results.SECONDS);
        long best =
                LABEL_PIXELS + Math.round(results.values(name, Results.SECONDS).get(0) * pixelsPerSecond);
        long worst = LABEL_PIXELS + Math.round(worst(name) * pixelsPerSecond);
        String colour = name.matches(".*/quorate.*|(dark|garbage)/.*") ? "#2a6fb0" : "#b8bec6";
        return """
                <g transform="translate(0 %d)"><text x="%d" y="13" text-anchor="end">%s</text>\
                <rect x="%d" width="%d" height="16" fill="%s"/><path d="M%d 8H%d" stroke="black"/>\
                <text x="%d" y="13">%s</text></g>
                """.formatted(
                        top,
                        LABEL_PIXELS - 8,
                        name,
                        LABEL_PIXELS,
                        Math.round(median * pixelsPerSecond),
                        colour,
                        best,
                        worst,
                        worst + 6,
                        Results.print(median));
    }

    private double worst(String name) {
        List<Double> values = results.values(name, Results.SECONDS);
        return values.get(values.size() - 1);
    }

    private static String groupOf(String name) {
        return name.substring(0, name.indexOf('/'));
    }
}
