package io.quorate.coordinator.delivery;

import com.google.common.collect.Sets;
import io.quorate.coordinator.store.Statuses;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Close;
import io.quorate.store.HeldFiles;
import io.quorate.store.SealLedger;
import io.quorate.store.SealedParts;
import io.quorate.store.Store;
import io.quorate.transport.Units;
import io.quorate.transport.wire.SealsTried;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The rules for one bank's seals at this site: a path has one seal, the same payments come once, a close is the last word, and all stays within a quota.
 * The store has the facts. Only the quota's sums are remembered, and they are counted again before any refusal. Thread-safe.
 */
final class BankAccount {
    /** What a part or an empty file counts as at least, since each takes a few files in the store, and a seal up to 1 MiB. */
    static final long LEAST_CHARGE_BYTES = 1 << 20;

    /** Their names take some 10 MB of heap when they are listed. */
    static final int MAX_FILES_A_NIGHT = 50_000;

    /** Ten years' worth. Each may have a close, which the register keeps for ever. */
    static final int MAX_NIGHTS = 4_000;

    private final String bank;
    private final long quotaBytes;
    private final SealLedger ledger;
    private final SealedParts parts;
    private final HeldFiles heldFiles;
    private final NightNames names;
    private final ClosedPayments closed;
    private final Map<String, Integer> filesByNight = new HashMap<>();
    private long chargedBytes;
    private boolean isCounted;

    BankAccount(String bank, long quotaBytes, Store store, NightNames names) {
        this.bank = bank;
        this.quotaBytes = quotaBytes;
        this.ledger = store.seals();
        this.parts = store.sealedParts();
        this.heldFiles = store.heldFiles();
        this.names = names;
        this.closed = new ClosedPayments(bank, names, ledger);
    }

    /** Learns of the closes that were bound without this site's word. */
    synchronized void catchUp() throws IOException {
        closed.catchUp();
    }

    /**
     * Throws as {@link #admit} would after these earlier seals of the same night. Returns them with this one.
     *
     * @param close the one that is bound, if this site knows of one
     */
    synchronized SealsTried tryOut(BankSeal seal, Optional<Close> close, SealsTried earlier) throws IOException {
        requireAllowed(seal, close);
        if (parts.isAdmitted(seal)) {
            return earlier;
        }
        SealsTried added = SealsTried.newBuilder()
                .setChargedBytes(earlier.getChargedBytes() + chargeOf(seal))
                .setFiles(earlier.getFiles() + 1)
                .build();
        requireRoom(seal.content().getNight(), added);
        return added;
    }

    synchronized void admit(BankSeal seal, Optional<Close> close) throws IOException {
        SealsTried added = tryOut(seal, close, SealsTried.getDefaultInstance());
        chargedBytes += added.getChargedBytes();
        filesByNight.merge(seal.content().getNight(), added.getFiles(), Integer::sum);
        if (added.getFiles() > 0) {
            ledger.admit(seal);
        }
    }

    /** When this returns, the site may sign for the files, whose names and bytes differ. */
    synchronized void hold(List<BankSeal> seals, Optional<Close> close) throws IOException {
        for (BankSeal seal : seals) {
            requireAllowed(seal, close);
            if (!parts.isWhole(seal)) {
                throw BankCalls.notYet("the site lacks some of " + seal.path());
            }
        }
        for (BankSeal seal : close.isPresent() ? seals : List.<BankSeal>of()) {
            Optional<BankSeal> loser = ledger.held(seal.content().getNight(), seal.path())
                    .filter(held -> !held.digest().equals(seal.digest()));
            if (loser.isPresent()) {
                ledger.forgetSent(loser.get());
            }
        }
        ledger.holdAll(seals);
    }

    /**
     * When this returns, the site may sign for the close. Two closes share a correct signer, as do a close and an acknowledgement,
     * so no two nights get the same payments.
     */
    synchronized void beginToClose(Close close) throws IOException {
        String night = close.night();
        Map<Long, String> held = new HashMap<>();
        for (HeldFiles.Held file : heldFiles.examine(night, heldFiles.list(night, bank))) {
            Optional<BankSeal> seal = file.seal().filter(any -> !any.content().getIsCorrection());
            if (seal.isPresent() && !close.names(seal.get())) {
                throw Statuses.invalid(
                        "the close passes over " + seal.get().path() + ", which may have come meanwhile; close again");
            }
            seal.filter(any -> close.seals().contains(any.digest()))
                    .flatMap(BankSeal::payments)
                    .ifPresent(
                            payments -> held.put(payments, seal.get().content().getName()));
        }
        Set<Long> payments = Sets.union(close.payments(), held.keySet());
        closed.catchUp();
        Optional<ClosedPayments.Closed> twin = closed.elsewhere(night, payments);
        twin = twin.isPresent() ? twin : correctionAmong(night, Sets.difference(payments, held.keySet()));
        if (twin.isPresent()) {
            throw Statuses.invalid(held.getOrDefault(twin.get().payments(), "a file") + " is a duplicate: night "
                    + twin.get().night() + " has its bytes too. Close one of the two nights --without that file");
        }
        requireRoom(night, SealsTried.getDefaultInstance());
        filesByNight.putIfAbsent(night, 0);
        closed.markClosing(night, payments);
    }

    /** A correction needs no close to be settled. */
    private Optional<ClosedPayments.Closed> correctionAmong(String night, Set<Long> payments) throws IOException {
        for (long each : payments) {
            for (BankSeal seal : ledger.heldWith(bank, each)) {
                if (seal.content().getIsCorrection()
                        && !seal.content().getNight().equals(night)) {
                    return Optional.of(
                            new ClosedPayments.Closed(each, seal.content().getNight()));
                }
            }
        }
        return Optional.empty();
    }

    private void requireAllowed(BankSeal seal, Optional<Close> close) throws IOException {
        String night = seal.content().getNight();
        boolean isListed =
                close.filter(bound -> bound.seals().contains(seal.digest())).isPresent();
        if (seal.content().getIsCorrection() && close.isEmpty()) {
            throw BankCalls.notYet("the site knows of no close of night " + night + " by bank " + bank);
        }
        if (!seal.content().getIsCorrection() && close.isPresent() && !isListed) {
            throw Statuses.invalid("bank " + bank + " has closed night " + night + " without this "
                    + seal.content().getName() + "; deliver it with --correction");
        }
        Optional<BankSeal> held = ledger.held(night, seal.path());
        if (held.isPresent() && held.get().digest().equals(seal.digest())) {
            return;
        }
        if (held.isPresent() && !(isListed && hasLost(held.get(), close.get()))) {
            throw Statuses.invalid("night " + night + " has another file " + seal.path()
                    + "; give this one another name, or deliver it with --replace");
        }
        if (close.isEmpty() && ledger.isClosing(night, bank)) {
            throw Statuses.invalid("bank " + bank + " has begun to close night " + night
                    + "; end that with --close, and deliver any further file with --correction");
        }
        if (!isListed) {
            requireNewPayments(seal);
        }
    }

    /** Such a seal is in no dataset, and never will be. So its path can go to the rival that the close lists. */
    private static boolean hasLost(BankSeal held, Close close) {
        return !held.content().getIsCorrection() && !close.seals().contains(held.digest());
    }

    private void requireRoom(String night, SealsTried added) throws IOException {
        if (!isCounted || excess(night, added).isPresent()) {
            count();
        }
        excess(night, added).ifPresent(reason -> {
            throw Statuses.invalid(reason);
        });
    }

    private void requireNewPayments(BankSeal seal) throws IOException {
        String ownPlace = BankSeal.withoutSerial(SealLedger.placeOf(seal));
        Optional<String> original = seal.hasPayments() ? ledger.placeOfSameBytes(seal) : Optional.empty();
        if (original.isPresent()
                && !BankSeal.withoutSerial(original.get()).equals(ownPlace)
                && ledger.heldAt(original.get()).filter(this::isWithdrawn).isEmpty()) {
            throw Statuses.invalid(
                    seal.content().getName() + " is a duplicate: its bytes were delivered as " + original.get()
                            + ". If that was a mistake, replace or withdraw that file before its night is closed");
        }
        closed.elsewhere(seal.content().getNight(), seal.payments().stream().toList())
                .ifPresent(twin -> {
                    throw Statuses.invalid(seal.content().getName() + " is a duplicate: night " + twin.night()
                            + " has closed its bytes, or has begun to");
                });
    }

    private boolean isWithdrawn(BankSeal seal) {
        return !seal.content().getIsCorrection()
                && names.closeOf(seal.content().getNight(), bank)
                        .filter(close -> close.leftOut().contains(seal.digest()))
                        .isPresent();
    }

    private Optional<String> excess(String night, SealsTried added) {
        if (!filesByNight.containsKey(night) && filesByNight.size() >= MAX_NIGHTS) {
            return Optional.of("the store has " + MAX_NIGHTS + " nights of bank " + bank
                    + "; ask the operators to remove old ones");
        }
        if (added.getChargedBytes() > Math.max(0, quotaBytes - chargedBytes)) {
            return Optional.of("bank " + bank + " would pass its quota of " + Units.describeBytes(quotaBytes)
                    + "; ask the operators to raise it, or to remove old nights");
        }
        return added.getFiles() > MAX_FILES_A_NIGHT - filesByNight.getOrDefault(night, 0)
                ? Optional.of("a bank may deliver " + MAX_FILES_A_NIGHT + " files a night; join some of them")
                : Optional.empty();
    }

    private void count() throws IOException {
        isCounted = false;
        filesByNight.clear();
        chargedBytes = 0;
        for (String night : ledger.nights()) {
            List<SealLedger.Admission> admissions = ledger.admissions(night, bank);
            if (!admissions.isEmpty() || ledger.isClosing(night, bank)) {
                filesByNight.put(night, admissions.size());
            }
            admissions.forEach(file -> chargedBytes += chargeOf(file.lengthBytes(), file.parts()));
        }
        isCounted = true;
    }

    private static long chargeOf(BankSeal seal) {
        return chargeOf(seal.content().getLengthBytes(), seal.parts());
    }

    /** By the uncompressed bytes, so that all sites refuse alike. */
    private static long chargeOf(long lengthBytes, int parts) {
        return Math.max(lengthBytes, Math.max(1, parts) * LEAST_CHARGE_BYTES);
    }
}
