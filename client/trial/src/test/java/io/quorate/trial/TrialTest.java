package io.quorate.trial;

import static io.quorate.api.Codecs.STRING;
import static java.util.stream.Collectors.toUnmodifiableSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.BatchMapper;
import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.PairWidth;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Reducer;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.LocalDate;
import java.time.Year;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Date;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrialTest {
    private static final long MILLIS_PER_YEAR = 365L * 24 * 3_600_000;

    @TempDir
    Path folder;

    /** Emits each line with a value that has the given flaw. */
    public static final class Flawed implements Job {
        private static final AtomicInteger CALLS = new AtomicInteger();

        @Override
        public Plan plan(Parameters parameters) {
            String flaw = parameters.require("flaw");
            return Plan.map(() ->
                            (line, context) -> context.emit(STRING, line.toString(), STRING, value(flaw, context)))
                    .reduce(Round.of(() -> (key, values, context) -> {
                                values.next();
                                context.emit(
                                        key,
                                        flaw.equals("reducer") ? STRING.encode("" + Math.random()) : values.value());
                            })
                            .partitionedBy(
                                    (key, count) -> flaw.equals("partitioner") ? CALLS.getAndIncrement() % count : 0));
        }

        @SuppressWarnings({"JavaUtilDate", "JavaTimeDefaultTimeZone", "DefaultLocale"}) // These are the flaws.
        private static String value(String flaw, Context context) {
            return switch (flaw) {
                case "random" -> "" + Math.random();
                case "identity" -> "" + System.identityHashCode(new Object());
                case "nanos" -> "" + System.nanoTime();
                case "static" -> "" + CALLS.incrementAndGet();
                case "set" -> String.join("", Set.of("x", "y"));
                case "map" -> Map.of("x", 1, "y", 2, "z", 3).toString();
                case "collected" ->
                    Stream.of("x", "y").collect(toUnmodifiableSet()).toString();
                case "millis" -> "" + System.currentTimeMillis() / MILLIS_PER_YEAR;
                case "date" -> "" + new Date().getTime() / MILLIS_PER_YEAR;
                case "year" -> "" + Year.now();
                case "zoned" -> "" + LocalDate.now(ZoneOffset.UTC).getYear();
                case "clock" -> "" + Year.now(Clock.systemUTC());
                case "calendar" -> "" + Calendar.getInstance().get(Calendar.YEAR);
                case "format" -> String.format("%.1f", 0.5);
                case "zone" -> new Date(0).toString();
                case "throws" -> throw new IllegalStateException("on purpose");
                case "counter" -> {
                    context.counter("time").add(System.nanoTime());
                    yield "sound";
                }
                default -> Map.of("none", "sound", "other", "").getOrDefault(flaw, "sound");
            };
        }
    }

    /** Declares stripes. With a step, its mapper numbers the lines that it sees. */
    public static final class Striped implements Job {
        @Override
        public Plan plan(Parameters parameters) {
            int step = (int) parameters.getLong("step", 0);
            return Plan.map(() -> {
                        AtomicInteger lines = new AtomicInteger();
                        return (line, context) -> context.emit(line, STRING.encode("" + lines.addAndGet(step)));
                    })
                    .stripedBy(StripeKey.ITSELF)
                    .reduce(Round.of(() -> (key, values, context) -> {
                        values.next();
                        context.emit(key, values.value());
                    }));
        }
    }

    /** Declares stripes, and numbers its reducers in a static field. Every empty stripe has a reducer too. */
    public static final class NumbersItsReducers implements Job {
        private static final AtomicInteger REDUCERS = new AtomicInteger();

        @Override
        public Plan plan(Parameters parameters) {
            return Plan.map(() -> (line, context) -> context.emit(line, line))
                    .stripedBy(StripeKey.ITSELF)
                    .reduce(Round.of(() -> {
                        String number = "" + REDUCERS.incrementAndGet();
                        return (key, values, context) -> context.emit(key, STRING.encode(number));
                    }));
        }
    }

    @Test
    void comparesOneStripeWithSeveral() throws Exception {
        Path lines = Files.writeString(folder.resolve("lines"), "a\nb\nc\nd\n");
        Trial trial = Trial.of(Striped.class).input(lines);
        trial.assertRepeats();
        trial.parameter("step", "1").assertRepeats();
        assertThat(Trial.of(NumbersItsReducers.class)
                        .input(lines)
                        .partitions(1)
                        .run()
                        .describe())
                .contains("it ran in several stripes", "a\\t1");
    }

    /** Declares that it is regroupable, which the parameter "flaw" makes false. */
    public static final class Regrouped implements Job {
        @Override
        public Plan plan(Parameters parameters) {
            String flaw = parameters.require("flaw");
            return Plan.map(() -> {
                        AtomicInteger lines = new AtomicInteger();
                        return (line, context) ->
                                context.emit(line, STRING.encode("" + lines.addAndGet(flaw.equals("mapper") ? 1 : 0)));
                    })
                    .regroupable()
                    .reduce(Round.of(() -> numbering(flaw.equals("reducer") ? 1 : 0)))
                    .reduce(Round.of(() -> numbering(1)));
        }

        private static Reducer numbering(int step) {
            AtomicInteger keys = new AtomicInteger();
            return (key, values, context) -> {
                values.next();
                context.emit(key, STRING.encode(values.value() + " " + keys.addAndGet(step)));
            };
        }
    }

    @ParameterizedTest
    @CsvSource({"mapper", "reducer"})
    void findsThatAJobIsNotAsRegroupableAsItSays(String flaw) throws Exception {
        Trial trial = Trial.of(Regrouped.class).input(Files.writeString(folder.resolve("lines"), "a\nb\nc\nd\ne\nf\n"));
        trial.parameter("flaw", "none").assertRepeats();

        assertThat(trial.parameter("flaw", flaw).run().describe()).contains("Plan.regroupable");
    }

    /** Gives every line the key 1, and in a batch that of its parameter. */
    public static final class Batched implements Job {
        @Override
        public Plan plan(Parameters parameters) {
            long inBatch = parameters.getLong("value", 1);
            BatchMapper mapper = new BatchMapper() {
                @Override
                public void mapBatch(Bytes text, int[] starts, int count, boolean[] left, Context context) {
                    long[] words = new long[count];
                    Arrays.fill(words, inBatch);
                    context.emitAll(new PairWidth(1, 0), words, count);
                }

                @Override
                public void map(Bytes line, Context context) {
                    context.emitAll(new PairWidth(1, 0), new long[] {1}, 1);
                }
            };
            return Plan.map(() -> mapper).reduce(Round.of(() -> (key, values, context) -> context.emit(key, key)));
        }
    }

    @Test
    void comparesBatchesWithSingleLines() throws Exception {
        Trial trial = Trial.of(Batched.class).input(Files.writeString(folder.resolve("lines"), "a\n".repeat(99)));
        trial.assertRepeats();

        assertThat(trial.parameter("value", "2").run().describe()).contains("a mapBatch that differs from map");
    }

    @Test
    void aBinaryFileFailsTheTrialHoweverSmallTheSample() throws Exception {
        Path binary = Files.writeString(folder.resolve("binary"), "Obj\1\4\26avro.schema");
        assertThat(trial("none").input(Map.of("z", binary)).sampleBytes(1).run().describe())
                .contains("z is in the format Avro");
    }

    @Test
    void aSoundJobRepeatsAndTheJvmIsLeftAsItWas() throws Exception {
        Locale locale = Locale.getDefault();
        TimeZone zone = TimeZone.getDefault();
        trial("none").output(folder.resolve("out")).assertRepeats();
        assertThat(folder.resolve("out/part-r-00000")).hasContent("a\tsound\nb\tsound\nc\tsound\nd\tsound\n");
        assertThat(Locale.getDefault()).isEqualTo(locale);
        assertThat(TimeZone.getDefault()).isEqualTo(zone);
    }

    @ParameterizedTest
    @CsvSource({
        "random, NONE, key \"a\"",
        "identity, NONE, key \"a\"",
        "nanos, NONE, key \"a\"",
        "counter, NONE, counter time",
        "reducer, NONE, a\\t",
        "static, ORDER, value \"1\"",
        "partitioner, ORDER, partition 0",
        "set, SETS, key",
        "map, SETS, key",
        "collected, SETS, key",
        "millis, CLOCK, key",
        "date, CLOCK, key",
        "year, CLOCK, key",
        "zoned, CLOCK, key",
        "clock, CLOCK, key",
        "calendar, CLOCK, key",
        "format, LOCALE, 0.5",
        "zone, LOCALE, UTC"
    })
    void showsTheFirstRecordThatDiffersAndWhatChangedIt(String flaw, Variation variation, String shown)
            throws Exception {
        assertThat(trial(flaw).run()).isInstanceOfSatisfying(Verdict.Differs.class, found -> {
            assertThat(found.variation()).isEqualTo(variation);
            assertThat(found.first()).contains(shown).isNotEqualTo(found.second());
        });
    }

    @Test
    void aFailureIsShownWithItsTask() {
        assertThatThrownBy(() -> trial("throws").assertRepeats())
                .isInstanceOf(AssertionError.class)
                .hasMessageContainingAll("the map of first", "on purpose");
    }

    @Test
    void twoFilesOfOneNameAreRefusedAsTheyWouldBeAtSubmit() throws Exception {
        Trial trial = trial("none").file("rates", folder.resolve("in/first"));
        assertThatThrownBy(() -> trial.file("rates", folder.resolve("in/second")))
                .hasMessageContaining("two shipped files are called rates");
    }

    @Test
    void aLargeInputIsSampledThroughout() throws Exception {
        Path large = Files.writeString(folder.resolve("large"), "line\n".repeat(100_000));
        assertThat(new Sample(Map.of("input", Sample.filesUnder(large))).splits(1_000, 4_000))
                .extracting(split -> split.offsetBytes())
                .containsExactly(0L, 125_000L, 250_000L, 375_000L);
    }

    private Trial trial(String flaw) throws IOException {
        Path input = Files.createDirectories(folder.resolve("in"));
        Files.writeString(input.resolve("first"), "a\nb\n");
        Files.writeString(input.resolve("second"), "c\nd\n");
        return Trial.of(Flawed.class).parameter("flaw", flaw).input(input);
    }
}
