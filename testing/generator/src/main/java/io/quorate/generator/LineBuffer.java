package io.quorate.generator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.util.stream.IntStream;

/** Spells reports as lines. Text is ISO 8859-1 throughout, so that a character is any one byte. */
final class LineBuffer {
    static final int LONGEST_LINE_BYTES = 65_536;

    private static final int DRAIN_AT_BYTES = 1 << 18;
    private static final byte[] HEX = "0123456789abcdef".getBytes(ISO_8859_1);
    private static final String[] BANK_CODES =
            IntStream.range(0, Market.BANKS).mapToObj(Market::bankCode).toArray(String[]::new);
    private static final int ACCOUNT_DIGITS = 20;

    // Between two drains come one slot's lines, of which two can be as long as lines get.
    private final byte[] bytes = new byte[DRAIN_AT_BYTES + 4 * LONGEST_LINE_BYTES];
    private int length;
    private long drainedBytes;

    long totalBytes() {
        return drainedBytes + length;
    }

    void addReport(Payment payment, int reporter, Report report) {
        boolean swapped = report == Report.OTHER_DEBTOR;
        boolean cancels = report == Report.CANCELLATION || report == Report.CANCELLATION_OF_OTHER_AMOUNT;
        boolean otherAmount = report == Report.OTHER_AMOUNT || report == Report.CANCELLATION_OF_OTHER_AMOUNT;
        long filler = Mixing.mix(~payment.identity());

        addUetr(filler, payment.identity());
        addField(BANK_CODES[reporter]);
        addField(BANK_CODES[swapped ? payment.creditor() : payment.debtor()]);
        addField(BANK_CODES[swapped ? payment.debtor() : payment.creditor()]);
        addField(payment.set().currency());
        addNumber(otherAmount ? payment.otherAmount() : payment.amount());
        add(',');
        addField(payment.set().valueDate());
        addField(cancels ? "CXL" : "NEW");
        addAccount(payment.debtor(), Mixing.mix(filler));
        addAccount(payment.creditor(), Mixing.mix(~filler));
        add("INV-");
        addNumber(filler >>> 38);
        add('\n');
    }

    /** The line that {@link #addReport} would add, without its LF. */
    String spell(Payment payment, int reporter, Report report) {
        int start = length;
        addReport(payment, reporter, report);
        String line = new String(bytes, start, length - start - 1, ISO_8859_1);
        length = start;
        return line;
    }

    void addLine(String line) {
        add(line);
        add('\n');
    }

    /** Leaves the last line without its LF, unless it is empty: that line would vanish. */
    void dropFinalLineFeed() {
        if (length >= 2 && bytes[length - 2] != '\n') {
            length--;
        }
    }

    void drainIfFull(OutputStream out) throws IOException {
        if (length >= DRAIN_AT_BYTES) {
            drain(out);
        }
    }

    void drain(OutputStream out) throws IOException {
        out.write(bytes, 0, length);
        drainedBytes += length;
        length = 0;
    }

    private void addUetr(long high, long low) {
        addHex(high >>> 32, 8, '-');
        addHex(high >>> 16, 4, '-');
        addHex((high & 0xfff) | 0x4000, 4, '-');
        addHex(low >>> 48, 4, '-');
        addHex(low, 12, ',');
    }

    private void addHex(long value, int digits, char separator) {
        int start = length;
        for (int digit = 0; digit < digits; digit++) {
            bytes[start + digit] = HEX[(int) (value >>> (4 * (digits - 1 - digit))) & 15];
        }
        length = start + digits;
        add(separator);
    }

    private void addAccount(int bank, long dice) {
        add(BANK_CODES[bank].charAt(4));
        add(BANK_CODES[bank].charAt(5));
        int start = length;
        // A 60-bit fraction gives up its next decimal digit each time that it is multiplied by ten.
        long fraction = dice >>> 4;
        for (int digit = 0; digit < ACCOUNT_DIGITS; digit++) {
            fraction *= 10;
            bytes[start + digit] = (byte) ('0' + (fraction >>> 60));
            fraction &= -1L >>> 4;
        }
        length = start + ACCOUNT_DIGITS;
        add(',');
    }

    private void addNumber(long value) {
        int digits = 1;
        for (long bound = 10; digits < 18 && bound <= value; bound *= 10) {
            digits++;
        }
        long rest = value;
        for (int index = length + digits - 1; index >= length; index--) {
            bytes[index] = (byte) ('0' + rest % 10);
            rest /= 10;
        }
        length += digits;
    }

    private void addField(String text) {
        add(text);
        add(',');
    }

    // The deprecated method keeps each character's low byte, which is this encoding, and allocates nothing.
    @SuppressWarnings("deprecation")
    private void add(String text) {
        text.getBytes(0, text.length(), bytes, length);
        length += text.length();
    }

    private void add(char character) {
        bytes[length++] = (byte) character;
    }
}
