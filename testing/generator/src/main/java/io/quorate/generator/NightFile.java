package io.quorate.generator;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Locale;

/** One file of a {@link Night}: a stretch of one bank's reports. It can be written without the others. */
public final class NightFile {
    /** On a dirty night, one slot in this many is followed by a rejected line. */
    static final int SLOTS_PER_REJECTED_LINE = 20;

    /** On a storm night, the other lines weigh this many times as much as the repeated one's copies. */
    static final int OTHER_BYTES_PER_STORM_BYTE = 4;

    private final Night night;
    private final int bank;
    private final int sequence;
    private final long firstPosition;
    private final long endPosition;
    private final long slotsOfEarlierBanks;

    NightFile(Night night, int bank, int sequence, long firstPosition, long endPosition, long slotsOfEarlierBanks) {
        this.night = night;
        this.bank = bank;
        this.sequence = sequence;
        this.firstPosition = firstPosition;
        this.endPosition = endPosition;
        this.slotsOfEarlierBanks = slotsOfEarlierBanks;
    }

    public String bank() {
        return Market.bankCode(bank);
    }

    /** Such as {@code BK07NL2A-00003.csv}. */
    public String name() {
        return String.format(Locale.ROOT, "%s-%05d.csv", Market.bankCode(bank), sequence);
    }

    /** Writes the file in large pieces, leaves {@code out} open, and returns the number of bytes. */
    public long writeTo(OutputStream out) throws IOException {
        LineBuffer buffer = new LineBuffer();
        Ledger ledger = night.ledger(bank);
        Payment repeated = night.firstPayment();
        String stormLine = buffer.spell(repeated, repeated.debtor(), Report.FAITHFUL);
        long stormBytes = 0;
        boolean hasReport = false;
        boolean hasDirt = false;
        for (long position = firstPosition; position < endPosition; position++) {
            buffer.drainIfFull(out);
            if (night.kind() == NightKind.STORM
                    && stormBytes * OTHER_BYTES_PER_STORM_BYTE <= buffer.totalBytes() - stormBytes) {
                buffer.addLine(stormLine);
                stormBytes += stormLine.length() + 1;
            }
            hasReport |= addSlot(buffer, ledger.at(position), slotsOfEarlierBanks + position);
            hasDirt |= isDirty(slotsOfEarlierBanks + position);
        }
        if (hasDirt && !hasReport) {
            // A file without a valid line would stop the night. A retransmission changes no answer.
            buffer.addLine(stormLine);
        }
        if (night.kind() == NightKind.DIRTY && (bank + sequence) % 2 == 1) {
            buffer.dropFinalLineFeed();
        }
        buffer.drain(out);
        return buffer.totalBytes();
    }

    private boolean isDirty(long positionInNight) {
        return night.kind() == NightKind.DIRTY && positionInNight % SLOTS_PER_REJECTED_LINE == 0;
    }

    /** Returns whether the slot has a valid line. */
    private boolean addSlot(LineBuffer buffer, Ledger.Slot slot, long positionInNight) {
        NettingSet set = slot.set();
        Payment payment = night.payment(set, set.paymentIn(slot.number()));
        Report report = payment.fate().report(payment.debtor() == bank, set.isSecondSlot(slot.number()));
        if (isDirty(positionInNight)) {
            long ordinal = positionInNight / SLOTS_PER_REJECTED_LINE;
            if (report != Report.NOTHING) {
                buffer.addLine(Dirt.odd(buffer.spell(payment, bank, report), ordinal));
            }
            // A cancellation, so that accepting it would spoil a set's totals as well as the count.
            buffer.addLine(Dirt.broken(buffer.spell(payment, bank, Report.CANCELLATION), ordinal));
        } else if (report != Report.NOTHING) {
            buffer.addReport(payment, bank, report);
        }
        return report != Report.NOTHING;
    }
}
