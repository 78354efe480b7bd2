package io.quorate.jobs;

import io.quorate.api.Mapper;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import java.util.function.Supplier;

/** How sort and word count read their input. */
final class TextPlans {
    /**
     * Makes every CR and zero data. It is off because CRLF and UTF-16 then give odd lines and no error. Turn it on for
     * lines that are not text: see journal/zeros-at-a-lines-end.md.
     */
    private static final String BYTE_LINES = "byte.lines";

    private TextPlans() {}

    static Plan map(Supplier<? extends Mapper> mapper, Parameters parameters) {
        parameters.allowOnly(BYTE_LINES);
        Plan plan = Plan.map(mapper).longestLine(Plan.MAX_LINE_BYTES);
        return switch (parameters.find(BYTE_LINES).orElse("false")) {
            case "true" -> plan.byteLines();
            case "false" -> plan;
            default -> throw new IllegalArgumentException(BYTE_LINES + " must be true or false");
        };
    }
}
