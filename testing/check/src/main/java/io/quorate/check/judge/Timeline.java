package io.quorate.check.judge;

import com.google.common.html.HtmlEscapers;
import io.quorate.check.record.Event.Call;
import io.quorate.check.record.Event.Ending;
import io.quorate.check.record.Event.Order;
import io.quorate.check.record.Event.Stretch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Draws a run as one self-contained page: faults above, then jobs, then each client's calls. */
final class Timeline {
    private static final double MILLIS_PER_PIXEL = 150;
    private static final int LEFT = 80;
    private static final int ROW = 14;
    private static final int LABEL_ROWS = 4;
    private static final String PAGE = """
            <!doctype html><meta charset="utf-8"><title>Quorate check</title>
            <style>
            body{font:14px sans-serif;margin:16px} text{font:11px sans-serif} pre{white-space:pre-wrap}
            .within{fill:#fbe7b5;background:#fbe7b5} .beyond{fill:#f5c1bd;background:#f5c1bd} .restoring{fill:#e6ecf2;background:#e6ecf2}
            .committed{fill:#2c8a55;color:#2c8a55} .cancelled{fill:#888;color:#888} .failed{fill:#8a4fc2;color:#8a4fc2}
            .open{fill:#d11;color:#d11} .answered{fill:#3572b0;color:#3572b0} .late{fill:#e07b00;color:#e07b00} .killed{fill:#111}
            </style>
            <p>Faults: <span class="within">within f</span> <span class="beyond">beyond f</span> <span class="restoring">restoring</span>.
            Jobs, from the first request until a client learns the outcome: <b class="committed">committed</b>
            <b class="cancelled">cancelled</b> <b class="failed">failed</b> <b class="open">never ended</b>.
            Calls: <b class="answered">answered</b> <b class="late">no answer in time</b> <b>killed</b>. Point at anything for details.</p>
            <div style="overflow-x:auto"><svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d">%s</svg></div>
            <pre>%s</pre>
            """;

    private final History history;
    private final long endMillis;
    private final StringBuilder svg = new StringBuilder();

    Timeline(History history) {
        this.history = history;
        endMillis = history.calls.stream().mapToLong(Call::endMillis).max().orElse(history.setup.startMillis());
    }

    String page(String report) {
        int height = clients(jobs(faults(ROW * (LABEL_ROWS + 2)) + ROW) + ROW);
        String foreground = svg.toString();
        svg.setLength(0);
        background(height);
        return PAGE.formatted((int) x(endMillis) + 300, height, svg + foreground, escape(report));
    }

    private void background(int height) {
        int number = 0;
        for (Stretch stretch : history.stretches) {
            String style = stretch.beyondF() ? "beyond" : "within";
            bar(stretch.startMillis(), stretch.healedMillis(), ROW, height, style, stretch.description());
            bar(stretch.healedMillis(), stretch.endMillis(), ROW, height, "restoring", "restoring");
        }
        for (Stretch stretch : history.stretches) {
            label(x(stretch.startMillis()), ROW * (1 + number++ % LABEL_ROWS), stretch.description());
        }
        for (long second = 0; history.setup.startMillis() + second * 1000 < endMillis; second += 15) {
            label(x(history.setup.startMillis() + second * 1000), 0, "|%d:%02d".formatted(second / 60, second % 60));
        }
    }

    private int faults(int top) {
        List<String> sites = history.federation.siteNames();
        for (int row = 0; row < sites.size(); row++) {
            label(0, top + row * ROW, "site " + sites.get(row));
            for (Order order : history.all(Order.class)) {
                if (order.isFault() && order.command().matches("\\S+ \\S+ " + sites.get(row) + "([0-9:, ].*)?")) {
                    bar(order.endMillis() - 400, order.endMillis(), top + row * ROW, ROW - 2, "open", order.command());
                    label(
                            x(order.endMillis()) + 2,
                            top + row * ROW,
                            order.command().split(" ", -1)[1]);
                }
            }
        }
        return top + sites.size() * ROW;
    }

    private int jobs(int top) {
        label(0, top, "jobs");
        List<Long> rowEnds = new ArrayList<>();
        history.jobs.forEach((id, calls) -> {
            Optional<Call> learnt = calls.stream()
                    .filter(call -> call.outcome().isPresent())
                    .min(Comparator.comparingLong(Call::endMillis));
            long from = calls.get(0).startMillis();
            long to = learnt.map(Call::endMillis).orElse(endMillis);
            int row = 0;
            while (row < rowEnds.size() && rowEnds.get(row) + 300 > from) {
                row++;
            }
            if (row == rowEnds.size()) {
                rowEnds.add(to);
            }
            rowEnds.set(row, to);
            String outcome = learnt.flatMap(Call::outcome).orElse("open");
            String details = "%s: %s, %.1f s".formatted(id, calls.get(0).specification(), (to - from) / 1000.0);
            bar(from, to, top + row * ROW / 2, ROW / 2 - 2, outcome, details);
        });
        return top + rowEnds.size() * ROW / 2;
    }

    private int clients(int top) {
        List<String> names =
                history.calls.stream().map(Call::client).distinct().sorted().toList();
        names.forEach(name -> label(0, top + names.indexOf(name) * ROW, name));
        for (Call call : history.calls) {
            String style = call.ending() != Ending.EXITED ? "killed" : call.exit() == 4 ? "late" : "answered";
            String details = call.verb() + " " + call.name() + ": exit " + call.exit() + " "
                    + call.text("state").orElse("") + " "
                    + call.text("reason").or(() -> call.text("error")).orElse("");
            bar(
                    call.startMillis(),
                    call.endMillis(),
                    top + names.indexOf(call.client()) * ROW + 2,
                    ROW - 5,
                    style,
                    details);
        }
        return top + names.size() * ROW;
    }

    private void bar(long fromMillis, long toMillis, int y, int height, String style, String details) {
        svg.append("<rect x=\"%d\" y=\"%d\" width=\"%d\" height=\"%d\" class=\"%s\"><title>%s</title></rect>%n"
                .formatted(
                        x(fromMillis),
                        y,
                        Math.max(1, x(toMillis) - x(fromMillis) - 1),
                        height,
                        escape(style),
                        escape(details)));
    }

    private void label(long x, int y, String text) {
        svg.append("<text x=\"%d\" y=\"%d\">%s</text>%n".formatted(x, y + ROW - 3, escape(text)));
    }

    private long x(long millis) {
        return LEFT + Math.round((millis - history.setup.startMillis()) / MILLIS_PER_PIXEL);
    }

    private static String escape(String text) {
        return HtmlEscapers.htmlEscaper().escape(text);
    }
}
