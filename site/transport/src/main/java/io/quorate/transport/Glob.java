package io.quorate.transport;

import java.nio.file.FileSystems;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;

/** An expected delivery: a path, or a glob such as {@code bank-07/*.csv}. Clients and consoles must read it alike. */
public final class Glob {
    private final String text;
    private final PathMatcher matcher;

    /** Throws a {@link java.util.regex.PatternSyntaxException} for what is no glob. */
    public Glob(String text) {
        this.text = text;
        this.matcher = FileSystems.getDefault().getPathMatcher("glob:" + text);
    }

    public boolean matches(String path) {
        try {
            return path.equals(text) || matcher.matches(Path.of(path));
        } catch (InvalidPathException notInThisLocale) {
            return false;
        }
    }
}
