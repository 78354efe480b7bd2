package io.quorate.store;

import java.io.Serializable;

/**
 * What a file system shows of a file without reading it. Either part is empty if it is not known.
 *
 * @param identity tells this file from any other that takes its name. It has no space, and is known only where the
 *     version is sure to change with the bytes
 * @param version never comes back once it has changed
 */
public record Stamp(String identity, String version) implements Serializable {
    static final Stamp NONE = new Stamp("", "");

    /** The reverse of {@link #text}. */
    public static Stamp parse(String text) {
        int space = text.indexOf(' ');
        return space < 0 ? NONE : new Stamp(text.substring(0, space), text.substring(space + 1));
    }

    String text() {
        return identity + " " + version;
    }

    /** Whether equal stamps mean equal bytes. */
    public boolean isTrusted() {
        return !identity.isEmpty();
    }

    /** Whether the two are known to be of different files, or of different versions of one. */
    public boolean contradicts(Stamp other) {
        return differ(identity, other.identity) || differ(version, other.version);
    }

    private static boolean differ(String one, String other) {
        return !one.isEmpty() && !other.isEmpty() && !one.equals(other);
    }

    /** Whether what was read, from an open file with the other stamp, may be remembered under this one. */
    public boolean isConfirmedBy(Stamp read) {
        return isTrusted() && read.isTrusted() && !contradicts(read);
    }
}
