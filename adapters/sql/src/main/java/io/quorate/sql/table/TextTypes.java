package io.quorate.sql.table;

import static io.quorate.sql.SqlText.literal;

import io.quorate.api.InvalidInputException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Which type a text has, and which texts fit a type. DuckDB's casts cannot say that by themselves, since they round 1.5 to
 * an integer and cut a timestamp to a date.
 */
final class TextTypes {
    /** The type of a column that has shown only NULLs so far. */
    static final String UNKNOWN = "\"NULL\"";

    static final String TEXT = "VARCHAR";

    /** Of values that only a guess could type. As text they would sort wrongly, so a query may not read them undeclared. */
    static final String UNCLEAR = "UNCLEAR";

    /** Of numbers such as 1.200, whose point may mark thousands. It is unclear unless another value shows a decimal point. */
    static final String MAYBE_THOUSANDS = "MAYBE_THOUSANDS";

    /** Of JSON's strings that spell numbers. They are text, but beside numbers they are unclear. */
    static final String QUOTED_NUMBER = "QUOTED_NUMBER";

    /** Types are found from so many rows of each file, as in DuckDB, or from those in {@link #SAMPLE_BYTES}. */
    static final int SAMPLE_ROWS = 20_480;

    static final int SAMPLE_BYTES = 4 << 20;

    private static final String ZONED = "TIMESTAMP WITH TIME ZONE";
    private static final String THOUSANDS = "-?[1-9]\\d{0,2}\\.\\d{3}";
    private static final String DAY = "\\d{4}-\\d\\d?-\\d\\d?";
    private static final String TIME = "\\d\\d?:\\d\\d(:\\d\\d(\\.\\d+)?)?";

    /** A zone's name is no offset: DuckDB's cast would keep it for the following values that have none. */
    private static final String OFFSET = "(Z|[+-]([01]\\d|2[0-3])(:?[0-5]\\d|:[0-5]\\d:[0-5]\\d)?)";

    private static final String UUID = "[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}";

    /** In each, a type holds the values of those before it. */
    private static final List<List<String>> WIDENINGS =
            List.of(List.of("BIGINT", "DECIMAL(38,0)", MAYBE_THOUSANDS, "DOUBLE"), List.of("DATE", "TIMESTAMP", ZONED));

    /** The first that matches wins. A number with a leading zero is a code, and stays text. 1E5 may be a code too. */
    private static final List<Map.Entry<String, String>> LOOKS = List.of(
            Map.entry("BIGINT", "-?(0|[1-9]\\d*)"),
            Map.entry("DECIMAL(38,0)", "-?[1-9]\\d*"),
            Map.entry(TEXT, "-?\\d+"),
            Map.entry(
                    "DOUBLE",
                    "-?(0|[1-9]\\d*)([eE][+-]\\d+)?|-?((0|[1-9]\\d*)\\.\\d*|\\.\\d+)([eE][+-]?\\d+)?|(?i:nan|-?inf|-?infinity)"),
            Map.entry("BOOLEAN", "(?i:true|false)"),
            Map.entry("DATE", DAY),
            Map.entry("TIMESTAMP", DAY + "[ T]" + TIME),
            Map.entry(ZONED, DAY + "[ T]" + TIME + OFFSET),
            Map.entry("TIME", TIME));

    /** Numbers, dates, times and missing values as people spell them. */
    private static final String OTHER_SPELLINGS = String.join(
            "|",
            "[-+(\\x{2212}\\p{Sc}\\p{Zs}]*\\d+([.,'\\p{Zs}]\\d{3}|,\\d\\d)*([.,]\\d+)?([eE][+-]?\\d+)?[-)%\\p{Sc}\\p{Zs}]*",
            "(\\d\\d?[-/.]\\d\\d?[-/.]|(\\d\\d?\\.?[-/ ]\\pL{3,9}|\\pL{3,9}\\.? \\d\\d?)[.,]?[-/ ])\\d\\d(\\d\\d)?(,? "
                    + TIME + ".*)?",
            "\\d{4}[-/.]\\d\\d?[-/.]\\d\\d?([ T]" + TIME + ".*)?",
            TIME + " ?(?i:[ap]m)?",
            "(?i:null|none|#?n/?a|\\\\N|-|)");

    private TextTypes() {}

    /** SQL for the name of the narrowest type that holds the text. */
    static String typeOf(String text) {
        StringBuilder sql = new StringBuilder("CASE WHEN " + text + " IS NULL THEN " + literal(UNKNOWN));
        for (Map.Entry<String, String> look : LOOKS) {
            sql.append(" WHEN " + matches(text, look.getValue()) + " AND " + casts(text, look.getKey()))
                    .append(" THEN " + literal(look.getKey()));
        }
        return sql + " WHEN " + matches(text, OTHER_SPELLINGS) + " THEN " + literal(UNCLEAR) + " ELSE " + literal(TEXT)
                + " END";
    }

    /** As {@link #typeOf}, for text that a spreadsheet of any language may have saved. */
    static String typeOfCell(String text) {
        return "CASE WHEN " + matches(text, THOUSANDS) + " THEN " + literal(MAYBE_THOUSANDS) + " ELSE " + typeOf(text)
                + " END";
    }

    /** SQL for whether the text is NULL, or a value of the type with nothing rounded or cut off. */
    static String fits(String text, String type) {
        return "(" + text + " IS NULL OR " + casts(text, type)
                + " AND " + matches(text, exactForm(type)) + " AND NOT "
                + losesDigits(text, type) + ")";
    }

    /** As {@link #fits}, and the text also looks like the type: 007 is no number, wherever in a file it stands. */
    static String fitsInferred(String text, String type) {
        if (type.equals(UNCLEAR)) {
            return "(" + typeOf(text) + " IN (" + literal(UNKNOWN) + ", " + literal(TEXT) + ") OR trim(" + text
                    + ") = '')";
        }
        String looks = LOOKS.stream()
                .filter(look -> wider(look.getKey(), type).equals(type))
                .map(Map.Entry::getValue)
                .collect(Collectors.joining("|"));
        return "(" + text + " IS NULL OR " + casts(text, type) + " AND " + matches(text, looks) + " AND NOT "
                + losesDigits(text, type) + ")";
    }

    /**
     * SQL for whether a cast rounds an integer to a float, turns another number into zero or infinity, cuts off a part of a
     * second, or may take 12.000 for 12.
     */
    private static String losesDigits(String text, String type) {
        return switch (type) {
            case "FLOAT", "DOUBLE" ->
                "CASE WHEN " + matches(text, "[+-]?\\d{8,}") + " THEN TRY_CAST(" + text
                        + " AS HUGEINT) IS DISTINCT FROM TRY_CAST(TRY_CAST(" + text + " AS " + type
                        + ") AS HUGEINT) WHEN isinf(TRY_CAST(" + text + " AS " + type + ")) OR TRY_CAST(" + text
                        + " AS " + type
                        + ") = 0 THEN " + matches(text, "[^eE]*[1-9].*") + " ELSE false END";
            case "TIME", "TIMESTAMP", ZONED -> matches(text, ".*\\.\\d{6,}[1-9].*");
            case "TIMESTAMP_NS" -> matches(text, ".*\\.\\d{9,}[1-9].*");
            default -> isInteger(type) || type.endsWith(",0)") ? matches(text, THOUSANDS) : "false";
        };
    }

    /** The spellings that DuckDB's cast is known to read rightly. No other text reaches a cast. */
    private static String exactForm(String type) {
        if (type.startsWith("DECIMAL")) {
            int scale = Integer.parseInt(type.replaceAll(".*,|\\)", ""));
            String fraction = scale == 0 ? "0+" : "\\d{1," + scale + "}0*";
            return "[+-]?(\\d+\\.?|\\d*\\." + fraction + ")";
        }
        if (isInteger(type)) {
            return "[+-]?\\d+(\\.0*)?";
        }
        return switch (type) {
            case "FLOAT", "DOUBLE" -> "[+-]?((\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?|(?i:nan|inf|infinity))";
            case "BOOLEAN" -> "(?i:true|false|yes|no|[tfyn10])";
            case "UUID" -> UUID + "|\\{" + UUID + "\\}|[[:xdigit:]]{32}";
            case "BLOB" -> "([^\\\\[:^ascii:]]|\\\\x[[:xdigit:]]{2})*";
            case "DATE" -> DAY;
            case "TIME" -> TIME;
            case "TIMESTAMP", "TIMESTAMP_NS" -> DAY + "([ T]" + TIME + "Z?)?";
            case ZONED -> DAY + "([ T]" + TIME + "(" + OFFSET + "| UTC)?)?|-?infinity";
            default ->
                throw new InvalidInputException("a text cannot be read as " + type
                        + "; declare the column as VARCHAR, and convert it in the query");
        };
    }

    private static boolean isInteger(String type) {
        return type.endsWith("INT") || type.endsWith("INTEGER");
    }

    private static String matches(String text, String form) {
        return "regexp_full_match(" + text + ", " + literal(" *(" + form + ") *") + ")";
    }

    private static String casts(String text, String type) {
        return "TRY_CAST(" + text + " AS " + type + ") IS NOT NULL";
    }

    /** The narrowest type that holds the texts of both. */
    static String wider(String one, String other) {
        if (one.equals(other) || one.equals(UNKNOWN) || other.equals(UNKNOWN)) {
            return one.equals(UNKNOWN) ? other : one;
        }
        return WIDENINGS.stream()
                .filter(chain -> chain.contains(one) && chain.contains(other))
                .map(chain -> chain.get(Math.max(chain.indexOf(one), chain.indexOf(other))))
                .findFirst()
                .orElse(one.equals(TEXT) || other.equals(TEXT) ? TEXT : UNCLEAR);
    }
}
