package io.quorate.generator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** The ways to break a valid line, and to make it odd without breaking it. */
final class Dirt {
    private static final int UETR = 0;
    private static final int REPORTER = 1;
    private static final int DEBTOR = 2;
    private static final int CREDITOR = 3;
    private static final int CURRENCY = 4;
    private static final int AMOUNT = 5;
    private static final int VALUE_DATE = 6;
    private static final int STATUS = 7;
    private static final int UNUSED = 8;

    // A line at the limit weighs as much as 440 others. The first comes 0.3 MB into a night, then one each 200 MB.
    private static final int LONG_LINE_ONE_IN = 65_536;
    private static final int FIRST_LONG_LINE = 100;

    private static final List<UnaryOperator<String>> BREAKAGES = breakages();
    private static final List<UnaryOperator<String>> ODDITIES = List.of(
            line -> line + "\r",
            line -> withUnused(line, ",,"),
            line -> withUnused(line, "\u0000\u00ff\u0080,\u00c3\u00bc \t,\"quoted"),
            line -> withUnused(line, "\r,CXL,\u008a\u00ac\u000b-+"));

    private Dirt() {}

    /** The night's {@code ordinal}-th rejected line, made by breaking one rule in a valid one. */
    static String broken(String line, long ordinal) {
        return isLong(ordinal)
                ? padded(line, LineBuffer.LONGEST_LINE_BYTES + 1)
                : BREAKAGES.get((int) (ordinal % BREAKAGES.size())).apply(line);
    }

    /** A line that means the same, and that a careless parser would reject or split. */
    static String odd(String line, long ordinal) {
        return isLong(ordinal)
                ? padded(line, LineBuffer.LONGEST_LINE_BYTES)
                : ODDITIES.get((int) (ordinal % ODDITIES.size())).apply(line);
    }

    private static boolean isLong(long ordinal) {
        return ordinal % LONG_LINE_ONE_IN == FIRST_LONG_LINE;
    }

    private static List<UnaryOperator<String>> breakages() {
        List<UnaryOperator<String>> all = new ArrayList<>();
        all.add(line -> "");
        all.add(line -> "\r");
        all.add(line -> "uetr,reporter,debtor,creditor,currency,amount,value_date,status,"
                + "debtor_account,creditor_account,reference");
        all.add(line -> line + ",");
        all.add(line -> line + ",one,more");
        all.add(line -> line.substring(0, line.lastIndexOf(',')));
        all.add(line -> line.substring(0, 50));
        all.add(line -> line.replace(',', ';'));

        for (int field = UETR; field <= STATUS; field++) {
            all.add(edit(field, value -> ""));
            all.add(edit(field, value -> " " + value));
            all.add(edit(field, value -> value + "\r"));
            all.add(edit(field, value -> '"' + value + '"'));
        }

        all.add(edit(UETR, value -> value.substring(1)));
        all.add(edit(UETR, value -> value + "0"));
        all.add(edit(UETR, value -> value.replace("-", "")));
        all.add(edit(UETR, value -> value.substring(1) + "0"));
        all.add(edit(UETR, value -> withCharacter(value, 23, '0')));
        // The neighbours of each allowed range, and an allowed character with its top bit set.
        String notHex = "A/:`g\u00e1";
        for (int index = 0; index < notHex.length(); index++) {
            int position = index * 7;
            char character = notHex.charAt(index);
            all.add(edit(UETR, value -> withCharacter(value, position, character)));
        }

        for (String code : List.of(
                "BK07DEF", "BK07DEFFX", "bK07DEFF", "BK0/DEFF", "BK0:DEFF", "BK07@EFF", "BK07DEF[", "BK07D\u00c5FF")) {
            // The reporter changes with the party, so that only the form of the code is wrong.
            all.add(line -> line.replace(field(line, DEBTOR), code));
            all.add(line -> line.replace(field(line, CREDITOR), code));
        }
        all.add(edit(REPORTER, value -> "ZZ99ZZZZ"));
        all.add(line -> line.replace(field(line, CREDITOR), field(line, DEBTOR)));

        addValues(all, CURRENCY, "EU", "EURO", "eur", "E1R", "@UR", "EU[", "E\u00d5R");
        addValues(all, AMOUNT, "0", "0125", "-125", "+125", "12.50", "1e6", "12/", "12:", "1\u00b2");
        addValues(all, AMOUNT, "1000000000000000000", "18446744073709551617");
        addValues(all, VALUE_DATE, "2027-02-29", "2100-02-29", "2028-02-30", "2027-04-31", "2027-01-32", "2027-01-00");
        addValues(all, VALUE_DATE, "2027-00-05", "2027-13-05", "0000-01-05", "10000-01-05", "2027-1-5", "20270105");
        addValues(all, VALUE_DATE, "2027/01/05", "05-01-2027", "2027-01-0:", "+027-01-05");
        addValues(all, STATUS, "new", "cxl", "NE", "NEWS", "CXLD", "DEL");
        return List.copyOf(all);
    }

    private static void addValues(List<UnaryOperator<String>> all, int field, String... values) {
        for (String value : values) {
            all.add(edit(field, old -> value));
        }
    }

    private static UnaryOperator<String> edit(int field, UnaryOperator<String> change) {
        return line -> {
            int start = startOf(line, field);
            int end = line.indexOf(',', start);
            return line.substring(0, start) + change.apply(line.substring(start, end)) + line.substring(end);
        };
    }

    private static String field(String line, int field) {
        int start = startOf(line, field);
        return line.substring(start, line.indexOf(',', start));
    }

    private static int startOf(String line, int field) {
        int start = 0;
        for (int passed = 0; passed < field; passed++) {
            start = line.indexOf(',', start) + 1;
        }
        return start;
    }

    private static String withUnused(String line, String unused) {
        return line.substring(0, startOf(line, UNUSED)) + unused;
    }

    private static String withCharacter(String value, int position, char character) {
        return value.substring(0, position) + character + value.substring(position + 1);
    }

    private static String padded(String line, int length) {
        return line + "x".repeat(length - line.length());
    }
}
