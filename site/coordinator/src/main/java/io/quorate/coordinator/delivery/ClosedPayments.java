package io.quorate.coordinator.delivery;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Nights;
import io.quorate.store.SealLedger;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which night has closed some payments of one bank. The register has that, so it outlasts every store and every removal; a close
 * that the site has signed for counts until the register has decided. Memory holds only a filter, and the register is read again
 * when that matches. See journal/settling-bytes-once.md. Not thread-safe.
 */
final class ClosedPayments {
    private static final int LEAST_CAPACITY = 4_096;

    /** Takes 10 MB. Beyond so many files of one bank, more of its deliveries wait for a read of its closes. */
    private static final int MOST_CAPACITY = 4 << 20;

    private static final double FALSE_MATCHES = 0.0001;

    record Closed(long payments, String night) {}

    private interface Visitor {
        void accept(String night, Collection<Long> payments);
    }

    private final String bank;
    private final NightNames names;
    private final SealLedger ledger;
    private final Set<String> filteredNames = new HashSet<>();
    private BloomFilter<Long> filter = filterFor(LEAST_CAPACITY);
    private long capacity = LEAST_CAPACITY;
    private long added;
    private boolean isFilled;

    ClosedPayments(String bank, NightNames names, SealLedger ledger) {
        this.bank = bank;
        this.names = names;
        this.ledger = ledger;
    }

    /** Takes in what the register has decided since. It looks at the name of every close, so it is not for each file. */
    void catchUp() throws IOException {
        if (isFilled) {
            for (String name : names.namesWithPayments(bank)) {
                if (!filteredNames.contains(name)) {
                    add(names.paymentsIn(name, bank));
                    filteredNames.add(name);
                }
            }
        }
        while (!isFilled || (added > capacity && capacity < MOST_CAPACITY)) {
            isFilled = false;
            capacity = Math.min(MOST_CAPACITY, Math.max(LEAST_CAPACITY, 4 * added));
            filter = filterFor(capacity);
            added = 0;
            filteredNames.addAll(visitAll((night, payments) -> add(payments)));
            isFilled = true;
        }
    }

    /** Returns once it is durable that the site signs for a close of these payments. */
    void markClosing(String night, Set<Long> payments) throws IOException {
        add(payments);
        ledger.markClosing(night, bank, payments);
    }

    /** One of these that another night has. */
    Optional<Closed> elsewhere(String night, Collection<Long> payments) throws IOException {
        if (!isFilled) {
            catchUp();
        }
        Set<Long> matches = payments.stream().filter(filter::mightContain).collect(Collectors.toSet());
        Set<Closed> found = new HashSet<>();
        if (!matches.isEmpty()) {
            var unused = visitAll((other, closed) -> closed.stream()
                    .filter(each -> !other.equals(night) && matches.contains(each))
                    .findFirst()
                    .ifPresent(each -> found.add(new Closed(each, other))));
        }
        return found.stream().findAny();
    }

    /** Returns the register's names that it has read. */
    private Set<String> visitAll(Visitor visitor) throws IOException {
        Set<String> decided = new HashSet<>(names.namesWithPayments(bank));
        for (String night : ledger.nights()) {
            if (!decided.contains(Nights.closeOf(night, bank)) && !decided.contains(Names.NIGHT_REMOVAL + night)) {
                visitor.accept(night, ledger.paymentsBeingClosed(night, bank));
            }
        }
        // A night may have been closed, removed and swept meanwhile.
        decided.addAll(names.namesWithPayments(bank));
        decided.forEach(name -> visitor.accept(NightNames.nightOf(name), names.paymentsIn(name, bank)));
        return decided;
    }

    private void add(Collection<Long> payments) {
        payments.forEach(filter::put);
        added += payments.size();
    }

    private static BloomFilter<Long> filterFor(long capacity) {
        return BloomFilter.create(Funnels.longFunnel(), capacity, FALSE_MATCHES);
    }
}
