package io.quorate.sandbox.linux;

import static com.google.common.base.Preconditions.checkNotNull;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** One processor's column of the table {@code system-calls}, whose heading explains it. Immutable. */
public final class SystemCalls {
    /** Empty if the table lacks this machine's processor. */
    public static final SystemCalls HERE = new SystemCalls(System.getProperty("os.arch"));

    /** Its handler is empty if the keeper only makes or names it. */
    public record Call(String name, long number, String handler, List<String> places) {}

    private final String processor;
    private final Map<String, Long> numbers = new HashMap<>();
    private final Map<Long, Call> calls = new TreeMap<>();

    public SystemCalls(String processor) {
        this.processor = processor;
        int column = 0;
        for (String line : lines()) {
            List<String> words = Splitter.on(' ').omitEmptyStrings().splitToList(line);
            if (line.startsWith("name ")) {
                column = words.indexOf(processor);
            } else if (column > 0 && !line.startsWith("#") && !words.get(column).equals("-")) {
                add(words.get(0), Long.parseLong(words.get(column)), words.subList(3, words.size()));
            }
        }
    }

    private static List<String> lines() {
        try {
            return Resources.readLines(Resources.getResource(SystemCalls.class, "system-calls"), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void add(String name, long number, List<String> handling) {
        numbers.put(name, number);
        if (!handling.isEmpty()) {
            calls.put(number, new Call(name, number, handling.get(0), handling.subList(1, handling.size())));
        } else if (Character.isLowerCase(name.charAt(0))) {
            calls.put(number, new Call(name, number, "", List.of()));
        }
    }

    public String processor() {
        return processor;
    }

    /** Of a call, or of one of the table's constants. */
    public long number(String name) {
        return checkNotNull(numbers.get(name), "system-calls lacks %s for %s", name, processor);
    }

    public Optional<Call> call(long number) {
        return Optional.ofNullable(calls.get(number));
    }

    /** Empty if the table lacks the call. */
    public String name(long number) {
        return call(number).map(Call::name).orElse("");
    }

    public Collection<Call> all() {
        return calls.values();
    }
}
