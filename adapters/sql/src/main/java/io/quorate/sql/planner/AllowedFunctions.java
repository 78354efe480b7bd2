package io.quorate.sql.planner;

import io.quorate.sql.RefusedQueryException;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The allow-list of scalar functions. Each gives the same bytes on every machine, keeps all of its arguments in DuckDB's
 * plan, and is compared with plain DuckDB by a test. {@link AggregateCall} and {@link WindowCutter} list the others.
 */
public final class AllowedFunctions {
    static final Set<String> SCALAR = words("""
            + - * / // % & | ~ << >> xor abs sign ceil ceiling floor round trunc sqrt greatest least isnan isinf isfinite
            || concat concat_ws length len char_length strlen lower lcase upper ucase trim ltrim rtrim lpad rpad left right
            substring substr replace translate repeat reverse contains starts_with prefix ends_with suffix position strpos
            instr ascii chr md5 sha256 hex ~~ !~~ ~~* !~~* like_escape not_like_escape ilike_escape not_ilike_escape
            regexp_matches regexp_full_match regexp_extract regexp_replace string_split list_value array_extract
            json_extract_string ->>
            year quarter month week day dayofmonth dayofweek isodow dayofyear isoyear yearweek decade century
            millennium era weekday weekofyear
            hour minute second millisecond microsecond epoch epoch_ms epoch_us dayname monthname last_day
            date_part datepart date_trunc datetrunc date_diff datediff date_sub make_date make_timestamp to_timestamp
            strftime strptime try_strptime to_years to_months to_weeks to_days to_hours to_minutes to_seconds
            error constant_or_null create_sort_key normalized_interval""");

    static final Set<String> OF_JSON = words("json_extract_string ->>");

    /** DuckDB replaces these by the functions above, and a row before IN by its values. */
    static final Set<String> MACROS = words("nullif split_part date_add row");

    /** DuckDB calls one of these for a keyword such as {@code localtime}, unless a column has that name. */
    static final List<String> BEHIND_CLOCK_KEYWORDS = List.of(
            "current_date", "get_current_time", "get_current_timestamp", "current_localtime", "current_localtimestamp");

    private static final Set<String> OF_THE_PROCESSOR = words(
            "exp ln log log2 log10 pow power ** ^ cbrt sin cos tan cot asin acos atan atan2 sinh cosh tanh gamma");
    private static final Set<String> OF_THE_MOMENT = words("""
            now today current_date get_current_time get_current_timestamp current_localtime current_localtimestamp age
            random uuid uuidv4 uuidv7 gen_random_uuid""");

    private AllowedFunctions() {}

    /** The names of every kind that a query may use. */
    public static SortedSet<String> all() {
        return Stream.of(SCALAR, MACROS, AggregateCall.NAMES, WindowCutter.NAMES)
                .flatMap(Set::stream)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    static Set<String> words(String text) {
        return Set.of(text.split("\\s+", -1));
    }

    static void requireScalar(String name) {
        if (!SCALAR.contains(name)) {
            throw refusal(name);
        }
    }

    static RefusedQueryException refusal(String name) {
        if (name.equals("row")) {
            return RefusedQueryException.unsupported(
                    "a row such as (a, b) in this place",
                    "compare its columns one by one, or count the rows of a SELECT DISTINCT");
        }
        String what = "the function " + name;
        if (OF_THE_PROCESSOR.contains(name)) {
            return RefusedQueryException.unsupported(
                    what, "its last digit differs between processors, so sites could not agree");
        }
        return OF_THE_MOMENT.contains(name)
                ? RefusedQueryException.unsupported(what, "it differs between sites, so write its value into the query")
                : RefusedQueryException.unsupported(what);
    }
}
