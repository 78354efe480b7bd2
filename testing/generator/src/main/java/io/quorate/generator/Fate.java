package io.quorate.generator;

import static io.quorate.generator.Fate.Outcome.CANCELLED;
import static io.quorate.generator.Fate.Outcome.SETTLED;
import static io.quorate.generator.Fate.Outcome.UNMATCHED;
import static io.quorate.generator.Report.CANCELLATION;
import static io.quorate.generator.Report.CANCELLATION_OF_OTHER_AMOUNT;
import static io.quorate.generator.Report.FAITHFUL;
import static io.quorate.generator.Report.NOTHING;
import static io.quorate.generator.Report.OTHER_AMOUNT;
import static io.quorate.generator.Report.OTHER_DEBTOR;

/**
 * What becomes of a payment. The outcome is chosen first and the reports follow from it, so the right answer needs no
 * matching. The columns are the debtor's two slots, then the creditor's.
 */
enum Fate {
    PLAIN(SETTLED, FAITHFUL, NOTHING, FAITHFUL, NOTHING),
    RETRANSMITTED_BY_DEBTOR(SETTLED, FAITHFUL, FAITHFUL, FAITHFUL, NOTHING),
    RETRANSMITTED_BY_CREDITOR(SETTLED, FAITHFUL, NOTHING, FAITHFUL, FAITHFUL),
    RETRANSMITTED_BY_BOTH(SETTLED, FAITHFUL, FAITHFUL, FAITHFUL, FAITHFUL),
    CANCELLED_BY_DEBTOR(CANCELLED, FAITHFUL, CANCELLATION, FAITHFUL, NOTHING),
    CANCELLED_BY_BOTH(CANCELLED, FAITHFUL, CANCELLATION, FAITHFUL, CANCELLATION),
    CANCELLED_WITH_OTHER_AMOUNT(CANCELLED, FAITHFUL, NOTHING, FAITHFUL, CANCELLATION_OF_OTHER_AMOUNT),
    CANCELLED_THOUGH_UNMATCHED(CANCELLED, FAITHFUL, CANCELLATION, OTHER_AMOUNT, NOTHING),
    ONLY_A_CANCELLATION(CANCELLED, CANCELLATION, NOTHING, NOTHING, NOTHING),
    ONLY_DEBTOR(UNMATCHED, FAITHFUL, NOTHING, NOTHING, NOTHING),
    ONLY_CREDITOR(UNMATCHED, NOTHING, NOTHING, FAITHFUL, NOTHING),
    ONLY_DEBTOR_TWICE(UNMATCHED, FAITHFUL, FAITHFUL, NOTHING, NOTHING),
    AMOUNTS_DIFFER(UNMATCHED, FAITHFUL, NOTHING, OTHER_AMOUNT, NOTHING),
    DEBTORS_DIFFER(UNMATCHED, FAITHFUL, NOTHING, OTHER_DEBTOR, NOTHING),
    CREDITOR_CONTRADICTS_ITS_AMOUNT(UNMATCHED, FAITHFUL, NOTHING, FAITHFUL, OTHER_AMOUNT),
    DEBTOR_CONTRADICTS_ITS_DIRECTION(UNMATCHED, FAITHFUL, OTHER_DEBTOR, FAITHFUL, NOTHING);

    enum Outcome {
        SETTLED,
        UNMATCHED,
        CANCELLED
    }

    private final Outcome outcome;
    private final Report debtorFirst;
    private final Report debtorSecond;
    private final Report creditorFirst;
    private final Report creditorSecond;

    Fate(Outcome outcome, Report debtorFirst, Report debtorSecond, Report creditorFirst, Report creditorSecond) {
        this.outcome = outcome;
        this.debtorFirst = debtorFirst;
        this.debtorSecond = debtorSecond;
        this.creditorFirst = creditorFirst;
        this.creditorSecond = creditorSecond;
    }

    Outcome outcome() {
        return outcome;
    }

    Report report(boolean byDebtor, boolean secondSlot) {
        if (byDebtor) {
            return secondSlot ? debtorSecond : debtorFirst;
        }
        return secondSlot ? creditorSecond : creditorFirst;
    }
}
