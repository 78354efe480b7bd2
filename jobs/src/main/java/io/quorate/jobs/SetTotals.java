package io.quorate.jobs;

import io.quorate.api.BytesBuilder;
import io.quorate.api.BytesReader;
import io.quorate.api.Values;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * A netting set's totals: {@link #FIELDS} numbers in a row of an array, or as many varints in a value.
 *
 * <p>A gross sum is two of them, {@code carries * 10^18 + rest}. An amount is below 10^18, so there are fewer
 * carries than payments, and the sum is exact for as many payments as a long can count.
 */
final class SetTotals {
    static final int FIELDS = 7;

    private static final int SETTLED = 0;
    /** The rest; the carries follow it. */
    private static final int A_TO_B = 1;

    private static final int B_TO_A = 3;
    private static final int UNMATCHED = 5;
    private static final int CANCELLED = 6;
    private static final long CARRY = 1_000_000_000_000_000_000L;

    private final long[] sum = new long[FIELDS];
    private final BytesReader reader = new BytesReader();

    static void addPayment(long[] rows, int row, long reports) {
        if (Reports.isSettled(reports)) {
            int gross = row + (Reports.aPays(reports) ? A_TO_B : B_TO_A);
            rows[row + SETTLED]++;
            rows[gross] += Reports.amount(reports);
            carry(rows, gross);
        } else {
            rows[row + (Reports.isCancelled(reports) ? CANCELLED : UNMATCHED)]++;
        }
    }

    static void write(long[] rows, int row, BytesBuilder value) {
        for (int field = 0; field < FIELDS; field++) {
            value.appendVarint(rows[row + field]);
        }
    }

    /** Adds up partial totals, and appends them as one. */
    void writeSum(Values partials, BytesBuilder value) {
        addUp(partials);
        write(sum, 0, value);
    }

    /** Adds up partial totals, and appends {@code ,settled,gross_a_to_b,gross_b_to_a,net,unmatched,cancelled}. */
    void printSum(Values partials, BytesBuilder line) {
        addUp(partials);
        line.append(',').appendDecimal(sum[SETTLED]);
        print(sum[A_TO_B + 1], sum[A_TO_B], line);
        print(sum[B_TO_A + 1], sum[B_TO_A], line);
        printNet(line);
        line.append(',').appendDecimal(sum[UNMATCHED]).append(',').appendDecimal(sum[CANCELLED]);
    }

    /** Adds up partial totals, and appends {@code ,net}. */
    void printNetOfSum(Values partials, BytesBuilder line) {
        addUp(partials);
        printNet(line);
    }

    private void printNet(BytesBuilder line) {
        print(sum[A_TO_B + 1] - sum[B_TO_A + 1], sum[A_TO_B] - sum[B_TO_A], line);
    }

    private void addUp(Values partials) {
        Arrays.fill(sum, 0);
        while (partials.next()) {
            reader.of(partials.value());
            for (int field = 0; field < FIELDS; field++) {
                sum[field] = Math.addExact(sum[field], reader.readVarint());
            }
            carry(sum, A_TO_B);
            carry(sum, B_TO_A);
        }
    }

    private static void carry(long[] rows, int gross) {
        if (rows[gross] >= CARRY) {
            rows[gross] -= CARRY;
            rows[gross + 1]++;
        }
    }

    private static void print(long carries, long rest, BytesBuilder line) {
        line.append(',');
        if (carries == 0) {
            line.appendDecimal(rest);
        } else {
            BigInteger exact = BigInteger.valueOf(carries)
                    .multiply(BigInteger.valueOf(CARRY))
                    .add(BigInteger.valueOf(rest));
            exact.toString().chars().forEach(line::append);
        }
    }
}
