package io.quorate.hadoop.settings;

/**
 * A counter as Hadoop names it. Quorate's counters have one name, which is {@code GROUP::NAME}. Where that would be split
 * at the wrong place, it is {@code GROUP:NAME} with every other colon escaped, which no other counter can be called.
 */
public record CounterName(String group, String name) {
    private static final String SEPARATOR = "::";

    /** The inverse of {@link #joined}. */
    public static CounterName parse(String joined) {
        if (joined.contains(SEPARATOR)) {
            String[] halves = joined.split(SEPARATOR, 2);
            return new CounterName(halves[0], halves[1]);
        }
        String[] halves = joined.split(":", 2);
        return new CounterName(unescape(halves[0]), unescape(halves[1]));
    }

    public String joined() {
        String plain = group + SEPARATOR + name;
        return plain.indexOf(SEPARATOR) == group.length() ? plain : escape(group) + ":" + escape(name);
    }

    private static String escape(String text) {
        return text.replace("%", "%25").replace(":", "%3A");
    }

    private static String unescape(String text) {
        return text.replace("%3A", ":").replace("%25", "%");
    }
}
