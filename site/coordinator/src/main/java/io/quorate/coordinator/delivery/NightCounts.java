package io.quorate.coordinator.delivery;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Epochs;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.store.Store;
import io.quorate.store.StoredFile;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.SealCount;
import io.quorate.transport.SiteEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Counts the copies of sealed files, in this site's store and by its peers' word. Thread-safe. */
public record NightCounts(
        Store store,
        NightNames names,
        Supplier<FederationFile> federation,
        Identity self,
        Supplier<List<SiteEntry>> peers) {

    PeerSeals dial() {
        return new PeerSeals(federation.get(), self, peers.get());
    }

    /** In order of path. */
    List<SealCount.Listed> ownOf(String night) throws IOException {
        List<StoredFile> listing = new ArrayList<>();
        for (String bank : store.seals().banks(night)) {
            listing.addAll(store.heldFiles().list(night, bank));
        }
        return store.heldFiles().examine(night, listing).stream()
                .flatMap(held -> held.seal().map(seal -> new SealCount.Listed(seal, held.isWhole())).stream())
                .toList();
    }

    /** The nights that may have an acknowledged file at the peers. Empty if too few answer. */
    Optional<Set<String>> nightsAt(PeerSeals asked) {
        Map<String, List<String>> answers = new TreeMap<>(asked.nights());
        if (answers.size() < asked.enough()) {
            return Optional.empty();
        }
        answers.put(self.name(), List.of());
        return Optional.of(SealCount.nightsIn(federation.get().federation(), answers));
    }

    /** The files that must be kept, with their holders. */
    List<SealCount.Holders> toKeep(
            String night, List<SealCount.Listed> own, Map<String, List<SealCount.Listed>> atPeers) {
        Map<String, List<SealCount.Listed>> all = new TreeMap<>(atPeers);
        all.put(self.name(), own);
        return new SealCount(federation.get().federation(), all).toKeep(bank -> names.closeOf(night, bank));
    }

    /** Those that this site lacks, and that too few others hold for another f sites to be lost. Empty if too few peers answer. */
    Optional<List<SealCount.Holders>> scarceIn(String night, List<SealCount.Listed> own, PeerSeals asked) {
        int faults = federation.get().federation().faults();
        return toKeepIn(
                night, own, asked, lackedBeside(own).and(file -> file.whole().size() <= 2 * faults));
    }

    /** Why sealed files must be carried before the plan may be carried out. It blocks, and throws while the site is catching up. */
    public Optional<String> whyNotToApprove(EpochPlan plan) throws IOException {
        if (!federation.get().mayHaveBanks()) {
            return Optional.empty();
        }
        Optional<String> unknown = Optional.of("too few peers have said which sealed files they hold");
        try (PeerSeals asked = dial()) {
            Optional<Set<String>> nights = nightsAt(asked);
            if (nights.isEmpty()) {
                return unknown;
            }
            for (String night : new TreeSet<>(
                    Sets.union(nights.get(), Set.copyOf(store.seals().nights())))) {
                Optional<List<SealCount.Holders>> scarce =
                        names.isRemoved(night) ? Optional.of(List.of()) : scarceAfter(plan, night, asked);
                if (scarce.isEmpty()) {
                    return unknown;
                }
                if (!scarce.get().isEmpty()) {
                    return Optional.of(describe(scarce.get().get(0), night, plan));
                }
            }
            return Optional.empty();
        }
    }

    private String describe(SealCount.Holders file, String night, EpochPlan plan) {
        return plan.getLeaving().equals(self.name()) || file.whole().contains(self.name())
                ? "of the sites that stay, only %s have the sealed file %s of night %s; run `quorate dataset refill` for the others"
                        .formatted(
                                String.join(", ", Sets.difference(file.whole(), Set.of(plan.getLeaving()))),
                                file.seal().path(),
                                night)
                : "it lacks the sealed file %s of night %s, which too few of the sites that stay have; run `quorate dataset refill %s`"
                        .formatted(file.seal().path(), night, self.name());
    }

    /** A file that no close names is known as acknowledged only while f+1 correct sites list it. */
    private boolean isInAClose(BankSeal seal, String night) {
        return !seal.content().getIsCorrection()
                && names.closeOf(night, seal.content().getBank()).isPresent();
    }

    /** A file that no close names holds up every site, since only one of those that confirm may have counted after its delivery. */
    private Optional<List<SealCount.Holders>> scarceAfter(EpochPlan plan, String night, PeerSeals asked)
            throws IOException {
        List<SealCount.Listed> own = ownOf(night);
        Predicate<SealCount.Holders> isWantedHere =
                plan.getLeaving().equals(self.name()) ? file -> false : lackedBeside(own);
        return toKeepIn(
                night,
                own,
                asked,
                file -> !Epochs.areEnoughAfter(plan, federation.get().federation(), file.whole())
                        && (isWantedHere.test(file) || !isInAClose(file.seal(), night)));
    }

    /** A site that has a file's rival never signed for that file. */
    private Predicate<SealCount.Holders> lackedBeside(List<SealCount.Listed> own) {
        Map<String, SealCount.Listed> byPath =
                Maps.uniqueIndex(own, listed -> listed.seal().path());
        return file -> !file.whole().contains(self.name())
                && (file.listing().contains(self.name())
                        || !byPath.containsKey(file.seal().path()));
    }

    private Optional<List<SealCount.Holders>> toKeepIn(
            String night, List<SealCount.Listed> own, PeerSeals asked, Predicate<SealCount.Holders> isScarce) {
        Map<String, List<SealCount.Listed>> atPeers = asked.sealsOf(night, own);
        return atPeers.size() < asked.enough()
                ? Optional.empty()
                : Optional.of(
                        toKeep(night, own, atPeers).stream().filter(isScarce).toList());
    }
}
