package io.quorate.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;

/** What the folders of {@link Context#emitTo} may be called, and how many one task may write to. */
public final class FolderNames {
    /** Of a whole name in UTF-8, with its slashes. Any file system can then hold each step of it. */
    public static final int MAX_BYTES = 255;

    /** A task, and later a site that serves its part, keeps some hundred bytes for each. */
    public static final int MAX_PER_TASK = 1 << 15;

    /** Of all of a task's names together. Each byte of a name takes up to 32 hashes to certify. */
    public static final int MAX_BYTES_PER_TASK = 2 << 20;

    /** For people. */
    public static final String RULE = "a relative path of at most " + MAX_BYTES
            + " bytes, without control characters or backslashes, in which no name is empty or starts with _ or a dot";

    private static final Pattern FORBIDDEN = Pattern.compile("[\\p{Cc}\\p{Cs}\\\\]|^_|(^|/)(/|$)");

    private FolderNames() {}

    /** A {@linkplain HiddenFiles hidden} folder is refused, since whoever read the result would pass over it. */
    public static boolean isValid(String folder) {
        return folder.getBytes(UTF_8).length <= MAX_BYTES
                && !FORBIDDEN.matcher(folder).find()
                && !HiddenFiles.isHidden(folder);
    }
}
