package io.quorate.jobs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The statements in their most literal form, from {@link NaiveSettlement}'s lines. Shares no code with the job. */
final class NaiveStatements {
    private final Map<String, List<String>> folders = new TreeMap<>();
    private final Map<String, Map<String, BigInteger>> positions = new TreeMap<>();

    private NaiveStatements() {}

    /** By folder. The banks' lines are sorted, and a rejected line has only its offset. */
    static Map<String, List<String>> of(Map<String, byte[]> files) {
        NaiveStatements naive = new NaiveStatements();
        Map<String, List<NaiveSettlement.Line>> payments = new TreeMap<>();
        files.forEach((name, bytes) -> {
            String text = new String(bytes, ISO_8859_1);
            for (int start = text.startsWith("\u00ef\u00bb\u00bf") ? 3 : 0, end;
                    start < text.length();
                    start = end + 1) {
                end = text.indexOf('\n', start) < 0 ? text.length() : text.indexOf('\n', start);
                String offset = Integer.toString(start);
                NaiveSettlement.parse(text.substring(start, end))
                        .ifPresentOrElse(
                                line -> payments.computeIfAbsent(line.uetr() + line.set(), unused -> new ArrayList<>())
                                        .add(line),
                                () -> naive.write("rejected/" + name, offset));
            }
        });
        payments.values().forEach(naive::addPayment);
        naive.positions.forEach((bank, nets) ->
                nets.forEach((market, net) -> naive.write("bank=" + bank + "/positions", market + "," + net)));
        naive.folders.replaceAll((folder, lines) ->
                folder.startsWith("bank=") ? lines.stream().sorted().toList() : lines);
        return naive.folders;
    }

    private void addPayment(List<NaiveSettlement.Line> lines) {
        if (lines.stream().anyMatch(NaiveSettlement.Line::cancels)) {
            return;
        }
        NaiveSettlement.Line first = lines.get(0);
        String[] set = first.set().split(",", -1);
        String market = set[0] + "," + set[1];
        String debtor = first.aPays() ? set[2] : set[3];
        String reporter = first.fromA() ? set[2] : set[3];
        boolean agree =
                lines.stream().allMatch(line -> line.aPays() == first.aPays() && line.amount() == first.amount());
        for (String bank : List.of(set[2], set[3])) {
            if (agree && lines.stream().anyMatch(line -> line.fromA() != first.fromA())) {
                positions
                        .computeIfAbsent(bank, unused -> new TreeMap<>())
                        .merge(
                                market,
                                BigInteger.valueOf(bank.equals(debtor) ? -first.amount() : first.amount()),
                                BigInteger::add);
            } else {
                String why = agree
                        ? (bank.equals(reporter) ? "only-yours," : "only-theirs,") + debtor + "," + first.amount()
                        : "reports-differ,,";
                write(
                        "bank=" + bank + "/unmatched",
                        String.join(",", first.uetr(), market, bank.equals(set[2]) ? set[3] : set[2], why));
            }
        }
    }

    private void write(String folder, String line) {
        folders.computeIfAbsent(folder, unused -> new ArrayList<>()).add(line);
    }
}
