package io.quorate.transport;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The memory that all clients' calls may hold at a site. When it is spent, the client that holds most gives way, so
 * one that holds no more than an equal share is never touched. Sites' streams draw nothing from it. Thread-safe.
 */
final class CallBudget {
    private final long limitBytes;
    private final Map<Caller, Account> accounts = new HashMap<>();
    private long heldBytes;

    private static final class Account {
        final Set<Claim> claims = new LinkedHashSet<>();
        long bytes;
    }

    /** What one call holds. */
    static final class Claim {
        private final Account account;
        private final Runnable hangUp;
        private long bytes;

        private Claim(Account account, Runnable hangUp) {
            this.account = account;
            this.hangUp = hangUp;
        }
    }

    CallBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /**
     * Empty if there is no room and the caller is the one to give way, which it can do by waiting.
     *
     * @param hangUp ends the call, from any thread and without waiting
     */
    synchronized Optional<Claim> open(Caller caller, long bytes, Runnable hangUp) {
        Account account = accounts.computeIfAbsent(caller, first -> new Account());
        if (mustGiveWay(account, bytes)) {
            return Optional.empty();
        }
        Claim claim = new Claim(account, hangUp);
        account.claims.add(claim);
        add(claim, bytes);
        return Optional.of(claim);
    }

    /** For bytes that do not exist yet. False if the call has given way, or its caller would have to. */
    synchronized boolean tryAdd(Claim claim, long bytes) {
        if (mustGiveWay(claim.account, bytes)) {
            return false;
        }
        add(claim, bytes);
        return claim.account.claims.contains(claim);
    }

    /** The bytes have arrived already, so they cannot be refused. Negative ones were let go. */
    synchronized void add(Claim claim, long bytes) {
        if (!claim.account.claims.contains(claim)) {
            return;
        }
        charge(claim, bytes);
        while (heldBytes > limitBytes) {
            Claim victim = Collections.max(largestAccount().claims, Comparator.comparingLong(each -> each.bytes));
            close(victim);
            victim.hangUp.run();
        }
    }

    synchronized void close(Claim claim) {
        if (claim.account.claims.remove(claim)) {
            charge(claim, -claim.bytes);
        }
    }

    private boolean mustGiveWay(Account account, long bytes) {
        return heldBytes + bytes > limitBytes && account.bytes + bytes >= largestAccount().bytes;
    }

    private void charge(Claim claim, long bytes) {
        claim.bytes += bytes;
        claim.account.bytes += bytes;
        heldBytes += bytes;
    }

    private Account largestAccount() {
        return Collections.max(accounts.values(), Comparator.comparingLong(account -> account.bytes));
    }
}
