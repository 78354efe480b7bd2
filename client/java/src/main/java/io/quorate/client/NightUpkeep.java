package io.quorate.client;

import io.grpc.Deadline;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.RemoveNight;
import io.quorate.protocol.wire.Request;
import io.quorate.transport.SealCount;
import io.quorate.transport.SealLists;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** Lists, refills and removes the nights that banks have delivered, whether or not a dataset has their files. */
final class NightUpkeep {
    private final SealedNights nights;
    private final Sites sites;

    NightUpkeep(SealedNights nights) {
        this.nights = nights;
        this.sites = nights.sites();
    }

    /** A night that only f sites know of, while all others answer, has no acknowledged file. */
    List<String> nights() {
        Deadline deadline = Patience.after(Client.FOREVER);
        Replies<List<String>> replies = BankQuestions.askAllButFaulty(
                sites,
                "the list of nights",
                (site, onPage) -> SealLists.nights(wanted -> site.banks().listNights(wanted), onPage),
                deadline);
        Set<String> removals =
                nights.register().list(Names.NIGHT_REMOVAL, soon()).keySet();
        return SealCount.nightsIn(sites.federation(), replies.answers()).stream()
                .filter(night -> !removals.contains(Names.NIGHT_REMOVAL + night))
                .toList();
    }

    SortedMap<String, String> fillHoles(String night, Deadline deadline) {
        Future<SortedMap<String, Close>> closes = sites.meanwhile(() -> nights.closesOf(night, deadline));
        SealCensus census = nights.census(night, deadline);
        try (HoleFilling holes = fillingOf(census, Sites.join(closes), HoleFilling.MAX_BYTES)) {
            return fill(List.copyOf(census.answering()), holes::fillKnown, deadline);
        }
    }

    Refilled refill(String night, String site, Deadline deadline) {
        SortedMap<String, Close> closes = nights.closesOf(night, deadline);
        try (HoleFilling holes = fillingOf(nights.census(night, deadline), closes, Long.MAX_VALUE)) {
            Optional<String> lack = Optional.ofNullable(
                    fill(List.of(site), holes::fillDamaged, deadline).get(site));
            return new Refilled(holes.sentBytes() > 0, lack);
        }
    }

    void remove(String night, Signer signer) {
        RemoveNight removal = RemoveNight.newBuilder().setNight(night).build();
        if (!nights.isRemoved(night, soon())) {
            List<String> datasets = nights.datasets().list(soon()).stream()
                    .filter(dataset -> dataset.night().equals(Optional.of(night)))
                    .map(Dataset::name)
                    .toList();
            if (!datasets.isEmpty()) {
                throw QuorateException.refused("night " + night + " has the files of dataset "
                        + String.join(", ", datasets) + "; remove that first, with `quorate dataset rm`");
            }
            // A slip of the finger must not use up the name of a night that is still to come.
            if (!nights().contains(night)) {
                throw QuorateException.refused(
                        "there is no night " + night + "; `quorate deliveries` lists those that exist");
            }
            removal = removalOf(night);
        }
        Request request = Request.newBuilder().setRemoveNight(removal).build();
        new DestructiveRequest(request, Optional.empty(), "the removal of night " + night)
                .send(sites, nights.register(), signer, soon());
    }

    /** The register then knows all that may have been settled, though every store forgets it. */
    private RemoveNight removalOf(String night) {
        Deadline deadline = Patience.after(Client.FOREVER);
        SortedMap<String, Close> closes = nights.closesOf(night, deadline);
        List<SealCount.Holders> files = nights.census(night, deadline).toKeep(closes);
        return SettledOnce.removalOf(
                night, files.stream().map(SealCount.Holders::seal).toList(), closes, SettledOnce.MAX_PAYMENTS);
    }

    private HoleFilling fillingOf(SealCensus census, Map<String, Close> closes, long mostBytes) {
        List<ManifestFile> files = census.toKeep(closes).stream()
                .map(file -> SealedNights.lineOf(file.seal()))
                .toList();
        return new HoleFilling(sites, nights.lanes(), census, files, mostBytes);
    }

    /** Each site has one try, which may take as long as it gets further. Returns why each of the others failed. */
    private SortedMap<String, String> fill(
            List<String> targets, BiConsumer<SiteConnection, Runnable> filling, Deadline deadline) {
        AtomicLong steps = new AtomicLong();
        try (QuorumCall<Boolean> call = sites.quorumCall(targets, site -> {
            filling.accept(site, steps::incrementAndGet);
            return true;
        })) {
            for (long before = -1; steps.get() > before && !deadline.isExpired(); ) {
                before = steps.get();
                if (call.await(
                                Replies::allHeard,
                                Patience.after(sites.patience().decision()).minimum(deadline))
                        .allHeard()) {
                    break;
                }
            }
            return call.replies().missing();
        }
    }

    private Deadline soon() {
        return Patience.after(sites.patience().answer());
    }
}
