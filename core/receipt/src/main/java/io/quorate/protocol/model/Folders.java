package io.quorate.protocol.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.protocol.wire.Specification;
import java.util.regex.Pattern;

/** The names of a result's folders. */
public final class Folders {
    /** The folder that holds all others. */
    public static final String TOP = "";

    /** In UTF-8. */
    public static final int MAX_NAME_BYTES = 255;

    private static final Pattern UNSAFE = Pattern.compile("[\\p{Cc}\\\\]|^_|(^|/)(\\.|/|$)");

    private Folders() {}

    public static boolean areUsedBy(Specification job) {
        return !job.getFolderSalt().isEmpty();
    }

    /**
     * Whether the name has one spelling, stays inside the result, and is none of a download's own. The kernel refuses all
     * others, but a job's code shares a process with it, so sites and clients check again.
     */
    public static boolean isSafe(String folder) {
        return folder.equals(TOP)
                || (folder.getBytes(UTF_8).length <= MAX_NAME_BYTES
                        && !UNSAFE.matcher(folder).find());
    }

    /** Whether the folder is the outer one, or lies beneath it. */
    public static boolean isWithin(String folder, String outer) {
        return prefix(folder).startsWith(prefix(outer));
    }

    /** How the paths of the folder's files start. */
    public static String prefix(String folder) {
        return folder.equals(TOP) ? "" : folder + "/";
    }
}
