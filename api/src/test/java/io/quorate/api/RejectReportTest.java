package io.quorate.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RejectReportTest {
    private static final RejectLimit NONE = RejectLimit.parse("100%");

    private final SortedMap<String, Long> totals = new TreeMap<>();

    /** Has only counters. */
    private final Context context = (Context) Proxy.newProxyInstance(
            Context.class.getClassLoader(), new Class<?>[] {Context.class}, (proxy, method, arguments) ->
                    (Counter) amount -> totals.merge((String) arguments[0], amount, Long::sum));

    @Test
    void theLongestPathsAndReasonsFitTheCountersOfOneStripeAndStayApart() {
        RejectReport report = new RejectReport();
        for (int file = 0; file < 300; file++) {
            LineTally lines = new LineTally();
            for (int reason = 0; reason < LineTally.MAX_REASONS; reason++) {
                lines.addLines(1);
                lines.reject(new Bytes(), "%090d".formatted(reason));
            }
            report.add(file + "\n\ud83c\udfe6".repeat(200), lines, NONE);
        }

        report.publish(context);

        assertThat(totals.keySet())
                .hasSizeGreaterThan(5)
                .allMatch(name -> name.length() <= Counter.MAX_NAME_CHARACTERS && !name.contains("\n"))
                .allMatch(name -> new String(name.getBytes(UTF_8), UTF_8).equals(name));
        assertThat(totals.keySet().stream()
                        .mapToInt(name -> 24 + name.getBytes(UTF_8).length)
                        .sum())
                .isLessThan(4_096);
        assertThat(totals.values().stream().mapToLong(Long::longValue).sum()).isEqualTo(300 * LineTally.MAX_REASONS);
    }

    @Test
    void aFileThatStopsTheJobIsNotCrowdedOutAndTheAdvisedLimitCoversEveryFile() {
        RejectReport whole = new RejectReport();
        for (int file = 0; file < 100; file++) {
            RejectReport part = new RejectReport();
            part.add("bank-" + file, file == 77 ? tally(0, 1) : tally(100_000, 500 + file), RejectLimit.DEFAULT);
            whole.merge(part.writeTo(new BytesBuilder()));
        }

        assertThatThrownBy(() -> whole.publish(context))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("file bank-77 ", "It reads `\\x1b[2J\\r`", "599 would do");
    }

    @Test
    void aJobThatJudgesFilesNeverSeesTheLimitAndAnyOtherGetsItAsAParameter() throws InvalidJobException {
        Parameters parameters = new Parameters(Map.of("max.rejected", "77"));
        ClassLoader loader = getClass().getClassLoader();

        assertThat(Jobs.plan(loader, Judging.class.getName(), parameters).longestLineBytes())
                .isEqualTo(1);
        assertThat(Jobs.plan(loader, Ordinary.class.getName(), parameters).longestLineBytes())
                .isEqualTo(77);
    }

    @Test
    void aJobThatJudgesFilesOnlyIfItIsShownTheLimitIsRefused() {
        Parameters parameters = new Parameters(Map.of("max.rejected", "77"));
        assertThatThrownBy(() -> Jobs.plan(getClass().getClassLoader(), Requiring.class.getName(), parameters))
                .isInstanceOf(InvalidJobException.class)
                .hasMessageContaining("Context.rejectLimit");
    }

    public static final class Requiring implements Job {
        @Override
        public Plan plan(Parameters parameters) {
            return planOf(
                    Long.parseLong(parameters.require("max.rejected")),
                    Round.of(() -> null).judgingFiles());
        }
    }

    public static final class Judging implements Job {
        @Override
        public Plan plan(Parameters parameters) {
            return planOf(
                    parameters.getLong("max.rejected", 1), Round.of(() -> null).judgingFiles());
        }
    }

    public static final class Ordinary implements Job {
        @Override
        public Plan plan(Parameters parameters) {
            return planOf(Long.parseLong(parameters.require("max.rejected")), Round.of(() -> null));
        }
    }

    private static Plan planOf(long longestLine, Round round) {
        return Plan.map(() -> null).longestLine((int) longestLine).reduce(round);
    }

    private static LineTally tally(long valid, int bad) {
        LineTally lines = new LineTally();
        lines.addLines(valid);
        for (int line = 0; line < bad; line++) {
            lines.addLines(1);
            lines.reject(Bytes.of("\u001b[2J\r"), "a reason");
        }
        return lines;
    }
}
