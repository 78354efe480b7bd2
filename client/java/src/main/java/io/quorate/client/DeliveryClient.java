package io.quorate.client;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.quorate.client.sealing.FileCheck;
import io.quorate.client.sealing.FrameCache;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Signed;
import io.quorate.transport.ConfigurationException;
import io.quorate.transport.Dialer;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.Member;
import io.quorate.transport.SiteEntry;
import io.quorate.transport.TomlSettings;
import io.quorate.transport.Units;
import io.quorate.transport.wire.Receivers;
import io.quorate.transport.wire.SealsOnTrial;
import io.quorate.transport.wire.SealsTried;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sealed deliveries. A bank delivers and closes; a client with the role {@code submit} makes datasets of what the banks have closed.
 * Thread-safe. Every method blocks, throws {@link QuorateException},
 * and is safe to repeat.
 */
public final class DeliveryClient implements AutoCloseable {
    /** Some hundred seals, for each of which a site reads its store three times. */
    private static final int TRIAL_BYTES = 128 << 10;

    private final EpochFollower epochs;
    private final Identity identity;
    private final Dialer dialer;
    private final Sites sites;
    private final Signer signer;
    private final RegisterClient register;
    private final Datasets datasets;
    private final SealedNights nights;
    private final NightUpkeep upkeep;

    DeliveryClient(FederationFile federation, Identity identity, Patience patience) {
        this(federation, identity, patience, Optional.empty());
    }

    private DeliveryClient(FederationFile federation, Identity identity, Patience patience, Optional<Path> home) {
        this.identity = identity;
        this.dialer = new Dialer(identity);
        this.epochs = new EpochFollower(federation, dialer, home);
        this.sites = new Sites(epochs, patience);
        this.signer = identity.signer(sites.verifier());
        this.register = new RegisterClient(sites);
        this.datasets = new Datasets(sites, register, signer);
        this.nights = new SealedNights(sites, register, datasets, epochs::file, this::lanesTo);
        this.upkeep = new NightUpkeep(nights);
    }

    /** Uses the federation's file and the client's identity in this folder. */
    public static DeliveryClient open(Path home) {
        return open(Client.readFederation(home), home);
    }

    /** The same, if the federation's file was read already. */
    public static DeliveryClient open(FederationFile federation, Path home) {
        try {
            Identity identity = Identity.load(home.resolve(Identity.CLIENT_FOLDER));
            federation.requireListed(identity);
            return new DeliveryClient(federation, identity, Patience.DEFAULT, Optional.of(home));
        } catch (ConfigurationException mistake) {
            throw QuorateException.refused(mistake.getMessage());
        }
    }

    /** See {@link Client#federationFile}. */
    public FederationFile federationFile() {
        return epochs.file();
    }

    /**
     * Checks and seals the files, and sends them to all sites. It returns once 2f+1 sites have checked and synced each, and the
     * others have had some time. Nothing is sent unless every file is fit, and none is refused. A repeat sends only the parts
     * that a site lacks or finds damaged.
     */
    @CanIgnoreReturnValue
    public List<Delivered> deliver(DeliveryRequest request) {
        return sites.acrossEpochs(() -> deliverInThisEpoch(request));
    }

    private List<Delivered> deliverInThisEpoch(DeliveryRequest request) {
        Closing closing = closingOf(request.night);
        String bank = closing.bank();
        if (request.files.isEmpty()) {
            throw QuorateException.refused("name the files to deliver");
        }
        Sealing sealing = new Sealing(request, bank, identity.name(), signer);
        try (TemporaryFolder scratch = TemporaryFolder.create("quorate-deliver")) {
            List<FileCheck> checks = sealing.check(scratch::path);
            Deadline deadline = Patience.after(request.timeout);
            List<String> names =
                    checks.stream().map(check -> check.file().name()).toList();
            Supplier<Sealing.Standing> look = () -> {
                Future<Optional<Close>> bound = sites.meanwhile(() -> closing.bound(deadline));
                SealCensus census = SealCensus.take(sites, epochs.file(), request.night, names, deadline);
                return new Sealing.Standing(census, Sites.join(bound));
            };
            Sealing.Standing standing = look.get();
            for (int round = 1; ; round++) {
                List<Courier.Parcel> parcels = sealing.seal(checks, standing, round > 1);
                try {
                    BankQuestions.askAllButFaulty(
                            sites, "the delivery", (site, onPage) -> tryOut(site, parcels, onPage), deadline);
                    Path folder = AcknowledgementFile.folderFor(request.acknowledgements, request.night, bank);
                    return send(request, parcels, folder, deadline);
                } catch (QuorateException failure) {
                    standing = Races.lostSince(standing, parcels, failure, round, look, deadline)
                            .orElseThrow(() -> failure);
                }
            }
        } catch (IOException failure) {
            throw QuorateException.refused("make a temporary folder", failure);
        }
    }

    /**
     * Binds the bank's list for the night: the latest file of each name, but for those that it withdraws. No file can be added
     * or replaced afterwards, except as a correction.
     *
     * @return how many files the list has
     */
    @CanIgnoreReturnValue
    public int closeNight(String night, Set<String> withdrawnNames, Duration timeout) {
        return closingOf(night)
                .close(withdrawnNames, Patience.after(timeout))
                .seals()
                .size();
    }

    /** A bank sees only its own. */
    public NightDeliveries deliveries(String night) {
        requireNight(night);
        Deadline deadline = Patience.after(Client.FOREVER);
        Optional<String> own = epochs.file().bankOf(identity.name());
        if (own.isEmpty() && nights.isRemoved(night, deadline)) {
            throw removed(night);
        }
        Map<String, Close> closes = own.isEmpty()
                ? nights.closesOf(night, deadline)
                : closingOf(night)
                        .bound(deadline)
                        .map(close -> Map.of(close.bank(), close))
                        .orElse(Map.of());
        SealCensus census = SealCensus.take(sites, epochs.file(), night, List.of(), deadline);
        if (own.isPresent() && census.entries().isEmpty() && isKnownAsRemoved(night, deadline)) {
            throw removed(night);
        }
        return census.report(own.map(Set::of).orElseGet(epochs.file()::banks), closes);
    }

    /** Refuses a night that the register has removed. */
    public void requireNotRemoved(String night) {
        requireNight(night);
        if (isKnownAsRemoved(night, Patience.after(Client.FOREVER))) {
            throw removed(night);
        }
    }

    private static QuorateException removed(String night) {
        return QuorateException.refused("night " + night + " was removed");
    }

    /** Sites of the release before level 10 of the wire remove no night, and refuse a bank the question. */
    private boolean isKnownAsRemoved(String night, Deadline deadline) {
        try {
            return nights.isRemoved(night, deadline);
        } catch (QuorateException failure) {
            if (failure.kind() != QuorateException.Kind.REFUSED) {
                throw failure;
            }
            return false;
        }
    }

    /**
     * Binds exactly the files that the banks' closes list, once all banks but these have closed. A site that lacks some gets
     * them through this client, up to 16 GiB. A repeat also mends what a site finds damaged.
     */
    @CanIgnoreReturnValue
    public Holding adopt(String name, String night, Collection<String> withoutBanks, Duration timeout) {
        requireNight(night);
        return nights.adopt(Client.datasetName(name), night, withoutBanks, Patience.after(timeout));
    }

    /**
     * Makes a dataset from a sealed night's.
     *
     * @param corrections each {@code BANK/NAME}, which takes the place of the base's file of that name, if it has one
     * @param without the paths of files that the base has
     */
    @CanIgnoreReturnValue
    public Holding derive(String name, String base, List<String> corrections, List<String> without, Duration timeout) {
        if (corrections.isEmpty() && without.isEmpty()) {
            throw QuorateException.refused("name a correction, or a file to leave out");
        }
        Deadline deadline = Patience.after(timeout);
        BindDataset binding = datasets.bindingOf(
                Client.datasetName(base),
                Patience.after(sites.patience().answer()).minimum(deadline));
        if (!binding.hasNight()) {
            throw QuorateException.refused("dataset " + base + " is no sealed night; correct it with --put");
        }
        return nights.derive(Client.datasetName(name), binding, corrections, without, deadline);
    }

    /** Those that the sites hold files of, in order, without the removed ones. It takes the role {@code read}. */
    public List<String> nights() {
        return upkeep.nights();
    }

    /**
     * Carries the night's files to the sites that lack them, up to 16 GiB for each. It waits for no site that is down.
     *
     * @return why each site that was asked still lacks some
     */
    @CanIgnoreReturnValue
    public SortedMap<String, String> fillHoles(String night, Duration timeout) {
        requireNight(night);
        return upkeep.fillHoles(night, Patience.after(timeout));
    }

    /** Has the site read all its files of the night, and carries those that are missing or damaged to it, of any size. */
    public Refilled refill(String night, String site, Duration timeout) {
        requireNight(night);
        return upkeep.refill(night, site, Patience.after(timeout));
    }

    /**
     * Has the sites delete the night's files, which frees the banks' quotas. It takes the role {@code operate}, and is refused
     * while the night has a dataset. The night then takes no delivery ever again.
     */
    public void removeNight(String night) {
        requireNight(night);
        upkeep.remove(night, signer);
    }

    /** As {@link Client#hashAt}. */
    public void hashAt(Priority priority) {
        datasets.setPriority(priority);
    }

    /** As {@link Client#onWait}. */
    public void onWait(Consumer<String> listener) {
        sites.setWaitListener(listener);
    }

    @Override
    public void close() {
        sites.close();
        dialer.close();
    }

    private Closing closingOf(String night) {
        requireNight(night);
        String bank = epochs.file()
                .bankOf(identity.name())
                .orElseThrow(() -> QuorateException.refused("not authorised: only a client with the role 'bank'"
                        + " delivers, and client " + identity.name() + " has '"
                        + epochs.file().federation().roleOf(identity.name()) + "'"));
        return new Closing(sites, register, epochs.file(), signer, night, bank);
    }

    private ReceiverLanes lanesTo(SiteConnection site) {
        return new ReceiverLanes(site, receiver -> dial(epochs.file().site(site.name()), receiver));
    }

    private static void requireNight(String night) {
        if (!Nights.isValid(night)) {
            throw QuorateException.refused("a night's name is " + Nights.RULE);
        }
    }

    private static SealsTried tryOut(SiteConnection site, List<Courier.Parcel> parcels, Runnable onPage) {
        SealsTried tried = SealsTried.getDefaultInstance();
        for (int next = 0; next < parcels.size(); ) {
            SealsOnTrial.Builder page = SealsOnTrial.newBuilder().setEarlier(tried);
            for (int bytes = 0; bytes < TRIAL_BYTES && next < parcels.size(); next++) {
                Signed seal = parcels.get(next).seal().signed();
                page.addSeals(seal);
                bytes += seal.getSerializedSize();
            }
            tried = site.banks().trySeals(page.build());
            onPage.run();
        }
        return tried;
    }

    private List<Delivered> send(
            DeliveryRequest request, List<Courier.Parcel> parcels, Path folder, Deadline deadline) {
        Dispatch dispatch = new Dispatch(sites, parcels, new ProgressLines(request.onProgress));
        FrameCache frames = new FrameCache(sites.federation().size());
        List<Courier> couriers = epochs.file().sites().stream()
                .map(entry -> sites.get(entry.name()))
                .map(site -> new Courier(site, lanesTo(site), frames, sites.verifier(), dispatch))
                .toList();
        try {
            couriers.forEach(courier -> courier.start(parcels));
            dispatch.awaitQuorums(deadline);
            List<Courier.Parcel> signed = dispatch.withQuorums();
            BoundPlans plans = BoundPlans.await(sites, () -> Lists.transform(signed, dispatch::signersOf), deadline);
            dispatch.awaitTheRest(deadline);
            return conclude(dispatch, parcels, signed, plans, folder);
        } finally {
            couriers.forEach(Courier::close);
        }
    }

    /** Keeps the acknowledgements that there are, also if some files have none. */
    private List<Delivered> conclude(
            Dispatch dispatch,
            List<Courier.Parcel> parcels,
            List<Courier.Parcel> signed,
            BoundPlans plans,
            Path folder) {
        Set<Courier.Parcel> inTime = Sets.newIdentityHashSet();
        inTime.addAll(signed);
        int needed = sites.federation().correctMajority();
        List<Delivered> delivered = new ArrayList<>();
        Optional<RuntimeException> failure = dispatch.ownFailure();
        boolean isAnySigned = false;
        try {
            for (Courier.Parcel parcel : parcels) {
                BankSeal seal = parcel.seal();
                Replies<Signed> replies = dispatch.repliesOn(parcel);
                isAnySigned |= !replies.answers().isEmpty();
                Optional<QuorateException> objection = inTime.contains(parcel)
                        ? plans.objectionTo(seal.path(), replies.answers().keySet())
                        : Optional.of(replies.shortfall(seal.path(), needed, sites.federation()));
                if (objection.isEmpty()) {
                    Path kept = AcknowledgementFile.write(
                            folder, seal, replies.answers().values());
                    delivered.add(
                            new Delivered(SealedFile.of(seal, replies.answers().keySet()), kept, replies.missing()));
                } else if (failure.isEmpty()) {
                    failure = Optional.of(objection.get());
                }
            }
            AcknowledgementFile.sync(folder);
        } catch (IOException cannotKeep) {
            failure = Optional.of(QuorateException.refused("keep acknowledgements in " + folder, cannotKeep));
        }
        if (failure.isPresent()) {
            // A refusal would say that nothing was changed.
            throw isAnySigned && failure.get() instanceof QuorateException known
                    ? QuorateException.noAnswer(known.getMessage() + ". Acknowledged so far: " + delivered.size()
                            + " of " + Units.count(parcels.size(), "file"))
                    : failure.get();
        }
        return delivered;
    }

    /** The site vouches for its receiver's certificate, over its own connection. */
    private ManagedChannel dial(SiteEntry site, Receivers.Receiver receiver) {
        try {
            HostAndPort address = TomlSettings.address(receiver.getAddress());
            Member member = new Member(site.name(), site.member().signingKey(), receiver.getCertificate());
            return dialer.toSite(new SiteEntry(member, address));
        } catch (IllegalArgumentException malformed) {
            throw SiteConnection.trouble("names a receiver without an address");
        }
    }
}
