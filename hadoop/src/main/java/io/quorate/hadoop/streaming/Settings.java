package io.quorate.hadoop.streaming;

import io.quorate.api.Bytes;
import io.quorate.api.Parameters;
import io.quorate.hadoop.pairs.MapOnly;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A streaming job's parameters, checked. Most have Hadoop's names, the older spellings included. Immutable. */
final class Settings {
    static final String TIMEOUT = "mapreduce.task.timeout";
    static final String STDERR_LIMIT = "quorate.stderr.limit.bytes";
    static final String UNREAD_INPUT = "quorate.allow.unread.input";

    /** Hadoop's default. A site's own limit on a task without progress applies as well. */
    private static final long DEFAULT_TIMEOUT_MILLIS = 600_000;

    /** Room for a warning about every thousandth line of a large split. */
    private static final long DEFAULT_STDERR_LIMIT_BYTES = 16 << 20;

    /** Ignoring one of these would give other output than the job expects. */
    private static final Set<String> UNSUPPORTED = Set.of(
            "stream.map.input",
            "stream.map.output",
            "stream.reduce.input",
            "stream.reduce.output",
            "stream.recordreader.class",
            "stream.addenvironment",
            "stream.stderr.reporter.prefix",
            "textinputformat.record.delimiter",
            "mapreduce.input.linerecordreader.line.maxlength",
            "mapreduce.input.lineinputformat.linespermap");

    private static final Set<String> ONLY_FALSE =
            Set.of("mapreduce.output.fileoutputformat.compress", "mapred.output.compress");

    private static final Set<String> ONLY_TRUE =
            Set.of("stream.map.input.ignoreKey", "stream.non.zero.exit.is.failure");

    final Parameters parameters;
    final String mapper;
    final Optional<String> combiner;
    final Optional<String> reducer;
    final Optional<Integer> reduces;
    final List<String> files;
    final KeySplitter mapOutput;
    final KeySplitter reduceOutput;
    final Bytes reduceInputSeparator;
    final Bytes outputSeparator;
    final Optional<KeyFields> partitionFields;
    final Optional<KeyFields> sortFields;
    final boolean keepOrder;
    final boolean keepBytes;
    final boolean allowUnreadInput;
    final long timeoutMillis;
    final long stderrLimitBytes;

    Settings(Parameters parameters) {
        this.parameters = parameters;
        parameters.asMap().forEach(Settings::refuseIfUnsupported);
        mapper = parameters.require(StreamingJob.MAPPER);
        combiner = find(StreamingJob.COMBINER);
        reducer = find(StreamingJob.REDUCER);
        reduces = number(0, "mapreduce.job.reduces", "mapred.reduce.tasks").map(Math::toIntExact);
        files = find(StreamingJob.FILES)
                .map(names -> List.of(names.split(",", -1)))
                .orElse(List.of());
        mapOutput = splitter("map");
        reduceOutput = splitter("reduce");
        reduceInputSeparator = separator("stream.reduce.input.field.separator");
        outputSeparator = separator("mapreduce.output.textoutputformat.separator", "mapred.textoutputformat.separator");

        Bytes inKey = separator("mapreduce.map.output.key.field.separator", "map.output.key.field.separator");
        partitionFields = number(1, "num.key.fields.for.partition")
                .map(fields -> "-k1," + fields)
                .or(() -> find("mapreduce.partition.keypartitioner.options", "mapred.text.key.partitioner.options"))
                .map(options -> KeyFields.parse(options, inKey));
        sortFields = find("mapreduce.partition.keycomparator.options", "mapred.text.key.comparator.options")
                .map(options -> KeyFields.parse(options, inKey));
        // A job that asks for an order of keys wants to see it in its output.
        keepOrder = flag(MapOnly.KEEP_ORDER, sortFields.isPresent());
        keepBytes = flag("quorate.keep.bytes", false);
        allowUnreadInput = flag(UNREAD_INPUT, false);
        timeoutMillis = number(0, TIMEOUT, "mapred.task.timeout").orElse(DEFAULT_TIMEOUT_MILLIS);
        stderrLimitBytes = number(0, STDERR_LIMIT).orElse(DEFAULT_STDERR_LIMIT_BYTES);
        if (mapper.isBlank()
                || reducer.filter(String::isBlank)
                        .or(() -> combiner.filter(String::isBlank))
                        .isPresent()) {
            throw new IllegalArgumentException("a command is empty");
        }
    }

    boolean isMapOnly() {
        return reducer.equals(Optional.of("NONE")) || reduces.equals(Optional.of(0));
    }

    private static void refuseIfUnsupported(String name, String value) {
        boolean foreignClass = name.matches("mapred(uce)?\\..*(partitioner|comparator|groupfn|format)\\.class")
                && !value.matches("org\\.apache\\.hadoop\\..*\\.(KeyFieldBased|Text)\\w+");
        boolean classAsCommand =
                name.endsWith(".streamprocessor") && value.matches("aggregate|org\\.apache\\.hadoop\\.\\S+");
        if (foreignClass
                || classAsCommand
                || (ONLY_TRUE.contains(name) && !value.equalsIgnoreCase("true"))
                || (UNSUPPORTED.contains(name) && !value.equals("text"))
                || (ONLY_FALSE.contains(name) && !value.equalsIgnoreCase("false"))) {
            throw new IllegalArgumentException(name + "=" + value + " is not supported; see docs/streaming.md");
        }
    }

    private Optional<String> find(String... names) {
        return Arrays.stream(names)
                .flatMap(name -> parameters.find(name).stream())
                .findFirst();
    }

    private Optional<Long> number(long least, String... names) {
        return Arrays.stream(names)
                .filter(name -> find(name).isPresent())
                .findFirst()
                .map(name -> {
                    long value = parameters.getLong(name, least);
                    if (value < least) {
                        throw new IllegalArgumentException(name + " must be at least " + least + ", not " + value);
                    }
                    return value;
                });
    }

    private boolean flag(String name, boolean otherwise) {
        String value = find(name).orElse(String.valueOf(otherwise));
        if (!value.equals("true") && !value.equals("false")) {
            throw new IllegalArgumentException(name + " must be true or false, not '" + value + "'");
        }
        return value.equals("true");
    }

    private Bytes separator(String... names) {
        String separator = find(names).orElse("\t");
        if (separator.isEmpty() || separator.contains("\n")) {
            throw new IllegalArgumentException(names[0] + " must not be empty, nor hold a line feed");
        }
        return Bytes.of(separator);
    }

    private KeySplitter splitter(String side) {
        return new KeySplitter(
                separator("stream." + side + ".output.field.separator"),
                number(1, "stream.num." + side + ".output.key.fields").orElse(1L));
    }
}
