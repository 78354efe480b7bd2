package io.quorate.sql.table;

/** Follows CSV byte by byte, only to tell the line breaks that end a row from those in a quoted value. */
final class QuoteTracker {
    private final boolean[] endsField = new boolean[256];
    private boolean inside;

    /** At a field's start, and after a closing quote, which a second one undoes. In {@code 5" disk} a quote opens nothing. */
    private boolean mayOpen = true;

    QuoteTracker(String delimiters) {
        (delimiters + "\r\n").chars().forEach(each -> endsField[each] = true);
    }

    boolean isInsideAfter(int next) {
        if (next == '"') {
            inside = !inside && mayOpen;
        } else if (!inside && next != ' ') {
            mayOpen = endsField[next];
        }
        return inside;
    }
}
