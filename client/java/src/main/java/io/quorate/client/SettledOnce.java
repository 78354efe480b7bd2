package io.quorate.client;

import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.wire.RemoveNight;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The client's part in keeping a correction, which no close lists, from being settled twice. See journal/settling-bytes-once.md. */
final class SettledOnce {
    /** What a value of the register has room for. */
    static final int MAX_PAYMENTS = 200_000;

    private SettledOnce() {}

    /**
     * No correct site holds the same payments for two nights, and two quorums share a correct site. Among 3f+1 sites a dataset's
     * holders are a quorum anyway.
     *
     * @param holders how many sites list the correction
     */
    static void requireQuorum(Federation federation, BankSeal correction, int holders) {
        if (correction.hasPayments()
                && federation.quorum() > federation.correctMajority()
                && holders < federation.quorum()) {
            throw QuorateException.refused(
                    "only %s sites list the correction %s, and it takes %s to show that no other night has its bytes; have the bank deliver it again"
                            .formatted(holders, correction.path(), federation.quorum()));
        }
    }

    /** With the payments of those of the night's files that may have been settled, and that no close has. */
    static RemoveNight removalOf(String night, List<BankSeal> files, Map<String, Close> closes, int maxPayments) {
        SortedMap<String, RemoveNight.Payments.Builder> byBank = new TreeMap<>();
        for (BankSeal seal : files) {
            Close close = closes.get(seal.content().getBank());
            seal.payments()
                    .filter(payments -> close != null && !close.payments().contains(payments))
                    .ifPresent(payments -> byBank.computeIfAbsent(
                                    close.bank(),
                                    bank -> RemoveNight.Payments.newBuilder().setBank(bank))
                            .addPayments(payments));
        }
        if (byBank.values().stream()
                        .mapToInt(RemoveNight.Payments.Builder::getPaymentsCount)
                        .sum()
                > maxPayments) {
            throw QuorateException.refused("night " + night + " cannot be removed: it has more than " + maxPayments
                    + " corrections, and the register must keep each as a duplicate");
        }
        RemoveNight.Builder removal = RemoveNight.newBuilder().setNight(night);
        byBank.values().forEach(removal::addSettled);
        return removal.build();
    }
}
