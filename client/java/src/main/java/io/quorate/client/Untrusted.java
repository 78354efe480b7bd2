package io.quorate.client;

import io.quorate.protocol.evidence.Limits;
import java.util.HexFormat;
import java.util.List;

/** Makes a site's words fit to print. Control characters could rewrite a terminal, or forge a line of a log. */
public final class Untrusted {
    private static final int MAX_LINE_CHARACTERS = 1_000;

    private Untrusted() {}

    public static String line(String text) {
        return line(text, MAX_LINE_CHARACTERS);
    }

    static String line(String text, int maxCharacters) {
        return clean(text.replace('\n', ' '), maxCharacters);
    }

    /** Keeps line breaks and tabs, as a stack trace needs. */
    public static String block(String text) {
        return clean(text, Limits.MAX_FAILURE_TEXT_BYTES);
    }

    /** For text that must stay whole, such as a certified name: what a line cannot safely hold is escaped as in JSON. */
    public static String escaped(String text) {
        StringBuilder escaped = new StringBuilder();
        text.codePoints().forEach(each -> {
            if (isHarmless(each) && !Character.isISOControl(each)) {
                escaped.appendCodePoint(each);
            } else {
                for (char unit : Character.toChars(each)) {
                    escaped.append("\\u").append(HexFormat.of().toHexDigits(unit));
                }
            }
        });
        return escaped.toString();
    }

    private static String clean(String text, int maxCharacters) {
        StringBuilder clean = new StringBuilder();
        text.codePoints().limit(maxCharacters).forEach(each -> clean.appendCodePoint(isHarmless(each) ? each : '?'));
        return clean.length() < text.length() ? clean + "..." : clean.toString();
    }

    private static boolean isHarmless(int character) {
        return switch (Character.getType(character)) {
            case Character.CONTROL -> character == '\n' || character == '\t';
            case Character.FORMAT, Character.LINE_SEPARATOR, Character.PARAGRAPH_SEPARATOR -> false;
            default -> true;
        };
    }

    /** The first ten paths, and how many more there are. */
    static String paths(List<String> paths) {
        List<String> shown = paths.stream().limit(10).map(Untrusted::line).toList();
        return String.join(", ", shown)
                + (paths.size() > shown.size() ? ", and " + (paths.size() - shown.size()) + " more" : "");
    }
}
