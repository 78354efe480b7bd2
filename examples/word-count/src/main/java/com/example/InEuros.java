package com.example;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.Values;
import java.math.BigDecimal;

/** Joins lines of {@code currency,amount} with the dataset {@code rates}, and gives each currency's total in euros. */
public final class InEuros implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        return Plan.map(() -> InEuros::tag).reduce(Round.of(() -> InEuros::convert));
    }

    private static void tag(Bytes line, Context context) {
        String[] fields = line.toString().split(",", 2);
        // A key's values arrive in order, so its rate comes before its amounts.
        String side = context.inputDataset().equals("rates") ? "0" : "1";
        context.emit(Bytes.of(fields[0]), Bytes.of(side + fields[1]));
    }

    private static void convert(Bytes currency, Values values, Context context) {
        BigDecimal rate = null;
        BigDecimal total = BigDecimal.ZERO;
        while (values.next()) {
            String value = values.value().toString();
            if (value.startsWith("0") != (rate == null)) {
                throw new IllegalArgumentException(currency + " needs exactly one rate");
            } else if (rate == null) {
                rate = new BigDecimal(value.substring(1));
            } else {
                total = total.add(rate.multiply(new BigDecimal(value.substring(1))));
            }
        }
        context.emit(currency, Bytes.of(total.toPlainString()));
    }
}
