package io.quorate.check.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** Makes up uneven, dirty files of payment reports. It knows nothing of what they add up to. */
final class Payments {
    private static final List<String> CURRENCIES = List.of("EUR", "USD", "GBP", "CHF", "JPY");
    private static final List<String> DATES = List.of("2027-01-05", "2027-01-06", "2024-02-29", "0001-01-01");

    /** Each pair is a field's number and something that it must not be. */
    private static final String[][] SPOILT_FIELDS = {
        {"0", "3F2B8C1E-9A47-4D06-B5E1-0C7D2A96F3B8"},
        {"0", ""},
        {"1", "NOBODY00"},
        {"2", "SHORT"},
        {"4", "eur"},
        {"5", "0"},
        {"5", "012"},
        {"5", "-5"},
        {"5", "1000000000000000000"},
        {"6", "2027-02-29"},
        {"6", "0000-01-01"},
        {"6", "2027-1-05"},
        {"7", "OLD"},
        {"10", "one,more"}
    };

    private final Random random;
    private final List<StringBuilder> files = new ArrayList<>();
    private final double hotShare;
    private long bytes;

    private Payments(Random random) {
        this.random = random;
        hotShare = random.nextDouble() * 0.4;
        for (int count = 3 + random.nextInt(10); count > 0; count--) {
            files.add(new StringBuilder());
        }
    }

    static void write(Path folder, long sizeBytes, Random random) throws IOException {
        Payments payments = new Payments(random);
        String[] retransmitted = payments.payment();
        double stormShare = random.nextInt(3) == 0 ? 0.3 : 0.002;
        while (payments.bytes < sizeBytes) {
            payments.report(payments.payment());
            if (random.nextDouble() < stormShare) {
                payments.add(String.join(",", retransmitted));
            }
        }
        for (int length : new int[] {65_536, 65_537}) {
            String line = String.join(",", payments.payment());
            payments.add(line + "z".repeat(length - line.length()));
        }
        Files.createDirectories(folder.resolve("late"));
        Files.createFile(folder.resolve("empty.csv"));
        for (int index = 0; index < payments.files.size(); index++) {
            StringBuilder file = payments.files.get(index);
            if (index % 3 == 1 && !file.isEmpty()) {
                file.setLength(file.length() - 1);
            }
            Files.writeString(folder.resolve((index % 4 == 2 ? "late/" : "") + index + ".csv"), file, ISO_8859_1);
        }
    }

    private String[] payment() {
        boolean hot = random.nextDouble() < hotShare;
        int debtor = hot ? random.nextInt(2) : skewed(20);
        int creditor = hot ? 1 - debtor : (debtor + 1 + skewed(19)) % 20;
        long amount = random.nextInt(20) == 0 ? 999_999_999_999_999_999L - random.nextInt(1000) : 1 + skewed(9_999_999);
        return new String[] {
            new UUID(random.nextLong(), random.nextLong()).toString(),
            bank(debtor),
            bank(debtor),
            bank(creditor),
            CURRENCIES.get(hot ? 0 : skewed(CURRENCIES.size())),
            Long.toString(amount),
            DATES.get(hot ? 0 : skewed(DATES.size())),
            "NEW",
            "DE" + random.nextLong(Long.MAX_VALUE),
            "GB" + random.nextLong(Long.MAX_VALUE),
            "invoice  " + skewed(500) + " of " + skewed(30)
        };
    }

    private void report(String[] fields) {
        add(String.join(",", fields));
        fields[1] = fields[3];
        switch (random.nextInt(50)) {
            case 0 -> fields[1] = fields[2];
            case 1 -> fields[5] = "7";
            case 2 -> fields[7] = "CXL";
            case 3 -> fields[4] = "SEK";
            case 4 -> {
                fields[3] = fields[2];
                fields[2] = fields[1];
            }
            case 5 -> fields[2] = fields[3];
            case 6 -> {
                String[] spoilt = SPOILT_FIELDS[random.nextInt(SPOILT_FIELDS.length)];
                fields[Integer.parseInt(spoilt[0])] = spoilt[1];
            }
            case 7 -> add("");
            case 8 -> add(String.join(",", fields));
            default -> {}
        }
        add(String.join(",", fields));
    }

    private void add(String line) {
        files.get(skewed(files.size())).append(line).append('\n');
        bytes += line.length() + 1;
    }

    private int skewed(int bound) {
        return (int) (Math.pow(random.nextDouble(), 2.5) * bound);
    }

    private static String bank(int number) {
        return "BANK" + (1000 + number);
    }
}
