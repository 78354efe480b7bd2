package io.quorate.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Says which of a dataset's files no job reads. The rule is Spark's: a file is hidden if its name, or the name of a
 * folder above it in the dataset, starts with {@code _} or {@code .}. Examples are {@code _RECEIPT} and {@code .a.crc}.
 * A name that starts with {@code _} and holds {@code =}, such as {@code _day=1}, is a partition's, and hides nothing.
 */
public final class HiddenFiles {
    private static final Pattern HIDDEN = Pattern.compile("(^|/)(\\.|_(?![^/]*=))");

    /** So many names still fit one line of a terminal or a log. */
    private static final int MAX_NAMES_SHOWN = 10;

    private HiddenFiles() {}

    /** The path is relative to the dataset, with slashes. */
    public static boolean isHidden(String path) {
        return HIDDEN.matcher(path).find();
    }

    /**
     * Tells the submitter which files are left out, if any. The largest come first, since they are the most likely to
     * be data that was named by mistake.
     */
    public static Optional<String> describe(Map<String, Long> lengthsByPath) {
        List<Map.Entry<String, Long>> hidden = lengthsByPath.entrySet().stream()
                .filter(file -> isHidden(file.getKey()))
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .toList();
        if (hidden.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of("files and folders whose names start with _ or . are not input. This leaves out "
                + hidden.size() + " of " + lengthsByPath.size() + " files: "
                + hidden.stream()
                        .limit(MAX_NAMES_SHOWN)
                        .map(file -> file.getKey() + " (" + file.getValue() + " bytes)")
                        .collect(Collectors.joining(", "))
                + (hidden.size() > MAX_NAMES_SHOWN ? ", and " + (hidden.size() - MAX_NAMES_SHOWN) + " no larger" : ""));
    }
}
