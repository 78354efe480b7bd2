package io.quorate.sql;

import static io.quorate.sql.SqlText.literal;

/** SQL that takes values out of JSON with every digit. DuckDB parses a number with a point or an exponent as a double, and -0 as 0. */
public final class JsonText {
    /** The function of DuckDB, by a name that no macro hides. */
    public static final String EXTRACT = "system.main.json_extract_string";

    private static final String STRING_OR_FRACTION = "(\"(?:[^\"\\\\]|\\\\.)*\")|(-?\\d+[.eE][-+\\deE]*|-0)";
    private static final String QUOTED_FRACTION = "\"?\\x{FDD0}([-+.\\deE]+)\\x{FDD1}\"?";
    private static final String MAY_BE_ROUNDED = "^((-?\\d+|[\\[{].*\\d)[.eE]|0$|[\\[{].*\\b0[,\\]}])";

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
        return "CASE WHEN regexp_matches(" + extracted + ", " + literal(MAY_BE_ROUNDED) + ") THEN regexp_replace("
                + EXTRACT + "(" + quoted + ", " + path + "), " + literal(QUOTED_FRACTION) + ", '\\1', 'g') ELSE "
                + extracted + " END";
    }
}
