package io.quorate.sql;

import static io.quorate.sql.SqlText.literal;

/** SQL that takes values out of JSON with every digit. DuckDB parses a number with a point or an exponent as a double. */
public final class JsonText {
    private static final String STRING_OR_FRACTION = "(\"(?:[^\"\\\\]|\\\\.)*\")|(-?\\d+[.eE][-+\\deE]*)";
    private static final String QUOTED_FRACTION = "\"?\\x{FDD0}([-+.\\deE]+)\\x{FDD1}\"?";

    private JsonText() {}

    /**
     * A value that may hold such a number is taken again, from a document in which each is a string between two of Unicode's
     * noncharacters.
     *
     * @param extracted what {@code json_extract_string(json, path)} gives
     */
    public static String asWritten(String extracted, String json, String path) {
        // Valid JSON has no bare control characters. A string is matched only to pass over it, and leaves an empty
        // pair.
        String marked = "replace(regexp_replace(" + json + ", " + literal(STRING_OR_FRACTION) + ", "
                + literal("\\1\1\\2\2") + ", 'g'), chr(1) || chr(2), '')";
        String quoted = "replace(replace(" + marked + ", chr(1), '\"' || chr(64976)), chr(2), chr(64977) || '\"')";
        return "CASE WHEN regexp_matches(" + extracted
                + ", '^(-?\\d+|[\\[{].*\\d)[.eE]') THEN regexp_replace(json_extract_string(" + quoted + ", "
                + path + "), " + literal(QUOTED_FRACTION) + ", '\\1', 'g') ELSE " + extracted + " END";
    }
}
