package io.quorate.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.Bytes;
import io.quorate.api.BytesReader;
import io.quorate.api.Context;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TotalsTableTest {
    private static final int SETS = 5_000;
    private static final int PAYMENTS_PER_SET = 3;

    /** Undoes the multiplication in the table's hash. */
    private static final long INVERSE = BigInteger.valueOf(0x9E3779B97F4A7C15L)
            .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
            .longValue();

    @Test
    void setsThatWereChosenToShareASlotCostFewProbesAndAreEachTotalledOnce() {
        TotalsTable table = new TotalsTable();
        for (int payment = 0; payment < SETS * PAYMENTS_PER_SET; payment++) {
            // The hash of this set is a small number, whose high bits choose slot zero.
            long mixed = (payment % SETS) * INVERSE;
            table.add(0, mixed ^ mixed >>> 32, Reports.CANCELLED);
        }
        Cancellations totals = new Cancellations();
        table.drainTo((Context)
                Proxy.newProxyInstance(Context.class.getClassLoader(), new Class<?>[] {Context.class}, totals));

        assertThat(totals.bySet).hasSize(SETS).containsOnly((long) PAYMENTS_PER_SET);
        assertThat(table.probes()).isBetween((long) SETS, 50L * SETS * PAYMENTS_PER_SET);
    }

    private static final class Cancellations implements InvocationHandler {
        final List<Long> bySet = new ArrayList<>();

        @Override
        public Object invoke(Object context, Method method, Object[] pair) {
            assertThat(method.getName()).isEqualTo("emit");
            BytesReader fields = new BytesReader().of((Bytes) pair[1]);
            for (int field = 1; field < SetTotals.FIELDS; field++) {
                fields.readVarint();
            }
            bySet.add(fields.readVarint());
            return null;
        }
    }
}
