package io.quorate.generator;

import static java.util.stream.Collectors.joining;

import java.math.BigInteger;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The settlement job read as literally as possible, with no regard for speed. Text is one character a byte. */
final class NaiveSettlement {
    private static final Pattern FORM = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}(,[A-Z0-9]{8}){3}"
            + ",[A-Z]{3},[1-9][0-9]{0,17},[0-9]{4}-[0-9]{2}-[0-9]{2},(NEW|CXL),[^,]*,[^,]*,[^,]*");

    record Line(String uetr, String reporter, String debtor, String set, BigInteger amount, boolean cancels) {}

    private final Map<String, Map<String, List<Line>>> paymentsBySet = new TreeMap<>();
    private long rejected;

    NaiveSettlement(List<String> files) {
        for (String file : files) {
            for (String text : lines(file)) {
                parse(text).ifPresentOrElse(this::add, () -> rejected++);
            }
        }
    }

    static List<String> lines(String file) {
        List<String> lines =
                Arrays.asList(file.replaceFirst("^\u00ef\u00bb\u00bf", "").split("\n", -1));
        return lines.get(lines.size() - 1).isEmpty() ? lines.subList(0, lines.size() - 1) : lines;
    }

    /** With the default limit. Blank lines and headers do not count. */
    static boolean stopsTheNight(String file) {
        List<String> counted = lines(file).stream()
                .filter(text ->
                        !text.matches("[ \t\r]*|uetr,reporter,debtor,creditor,currency,amount,value_date,status,"
                                + "debtor_account,creditor_account,reference\r?"))
                .toList();
        long bad = counted.stream().filter(text -> parse(text).isEmpty()).count();
        return (bad > 0 && bad == counted.size()) || (bad > 100 && 10 * bad > counted.size());
    }

    static Optional<Line> parse(String text) {
        if (text.length() > 65_536 || !FORM.matcher(text).matches()) {
            return Optional.empty();
        }
        String[] fields = text.split(",", -1);
        String reporter = fields[1];
        String debtor = fields[2];
        String creditor = fields[3];
        if (debtor.equals(creditor) || !List.of(debtor, creditor).contains(reporter) || !isDate(fields[6])) {
            return Optional.empty();
        }
        String banks = debtor.compareTo(creditor) < 0 ? debtor + "," + creditor : creditor + "," + debtor;
        String set = fields[6] + "," + fields[4] + "," + banks;
        return Optional.of(
                new Line(fields[0], reporter, debtor, set, new BigInteger(fields[5]), fields[7].equals("CXL")));
    }

    Map<String, Map<String, List<Line>>> paymentsBySet() {
        return paymentsBySet;
    }

    String answer() {
        List<String> lines = new ArrayList<>();
        paymentsBySet.forEach((set, payments) -> lines.add(net(set, payments)));
        if (rejected > 0) {
            lines.add("REJECTED," + rejected);
        }
        return lines.stream().sorted().map(line -> line + "\n").collect(joining());
    }

    private void add(Line line) {
        paymentsBySet
                .computeIfAbsent(line.set(), set -> new TreeMap<>())
                .computeIfAbsent(line.uetr(), uetr -> new ArrayList<>())
                .add(line);
    }

    private static String net(String set, Map<String, List<Line>> payments) {
        String bankA = set.split(",", -1)[2];
        long settled = 0;
        long unmatched = 0;
        long cancelled = 0;
        BigInteger fromA = BigInteger.ZERO;
        BigInteger fromB = BigInteger.ZERO;
        for (List<Line> lines : payments.values()) {
            Line first = lines.get(0);
            Set<String> reporters = lines.stream().map(Line::reporter).collect(Collectors.toSet());
            boolean alike = lines.stream()
                    .allMatch(line -> line.debtor().equals(first.debtor())
                            && line.amount().equals(first.amount()));
            if (lines.stream().anyMatch(Line::cancels)) {
                cancelled++;
            } else if (reporters.size() == 2 && alike) {
                settled++;
                if (first.debtor().equals(bankA)) {
                    fromA = fromA.add(first.amount());
                } else {
                    fromB = fromB.add(first.amount());
                }
            } else {
                unmatched++;
            }
        }
        return set + "," + settled + "," + fromA + "," + fromB + "," + fromA.subtract(fromB) + "," + unmatched + ","
                + cancelled;
    }

    private static boolean isDate(String text) {
        try {
            return LocalDate.parse(text).getYear() >= 1;
        } catch (DateTimeParseException e) {
            return false;
        }
    }
}
