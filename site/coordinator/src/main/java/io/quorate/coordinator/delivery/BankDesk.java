package io.quorate.coordinator.delivery;

import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import io.grpc.stub.StreamObserver;
import io.quorate.coordinator.store.Reserve;
import io.quorate.coordinator.store.Statuses;
import io.quorate.protocol.evidence.Acknowledgements;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.FileNames;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import io.quorate.store.HeldFiles;
import io.quorate.store.Store;
import io.quorate.store.StoredFile;
import io.quorate.transport.Caller;
import io.quorate.transport.FederationFile;
import io.quorate.transport.SealCount;
import io.quorate.transport.wire.BankServiceGrpc;
import io.quorate.transport.wire.NightsHeld;
import io.quorate.transport.wire.NightsWanted;
import io.quorate.transport.wire.Receivers;
import io.quorate.transport.wire.SealBatch;
import io.quorate.transport.wire.SealsHeld;
import io.quorate.transport.wire.SealsOnTrial;
import io.quorate.transport.wire.SealsTried;
import io.quorate.transport.wire.SealsWanted;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Where banks present their seals. It admits them, and signs for a file once a {@link Receiver} has joined its parts. */
public final class BankDesk extends BankServiceGrpc.BankServiceImplBase {
    /** Twice as many as a client sends to at once. */
    private static final int RECEIVERS_SHOWN = 16;

    /** Some thousand seals, which take a few calls to the store each. */
    private static final int PAGE_BYTES = 512 << 10;

    /** As many bytes at most. */
    private static final int NIGHTS_A_PAGE = 2_500;

    private final Store store;
    private final Reserve reserve;
    private final Signer signer;
    private final Supplier<FederationFile> federation;
    private final DeliverySettings settings;
    private final NightNames names;
    private final Consumer<SealCount.Listed> watch;
    private final Map<String, BankAccount> accounts = new ConcurrentHashMap<>();

    /** @param watch is told of each file that the site signs for, and of each that it finds no longer whole */
    public BankDesk(
            Store store,
            long reserveBytes,
            Signer signer,
            Supplier<FederationFile> federation,
            DeliverySettings settings,
            NightNames names,
            Consumer<SealCount.Listed> watch) {
        this.names = names;
        this.watch = watch;
        this.store = store;
        this.reserve = new Reserve(store, reserveBytes);
        this.signer = signer;
        this.federation = federation;
        this.settings = settings;
    }

    @Override
    public void trySeals(SealsOnTrial trial, StreamObserver<SealsTried> reply) {
        BankCalls.answer(reply, () -> {
            store.requireOwn();
            SealsTried tried = trial.getEarlier();
            Map<String, Optional<Close>> closes = new HashMap<>();
            Set<String> caughtUp = new HashSet<>();
            for (Signed signed : trial.getSealsList()) {
                BankSeal seal = BankCalls.sealOfCaller(federation.get(), signed);
                Optional<Close> close = closes.computeIfAbsent(nameOfClose(seal), first -> closeBefore(seal));
                BankAccount account = accountFor(seal, close);
                if (caughtUp.add(seal.content().getBank())) {
                    account.catchUp();
                }
                tried = account.tryOut(seal, close, tried);
            }
            var unused = receivers();
            return tried;
        });
    }

    @Override
    public void admitSeal(Signed signed, StreamObserver<Receivers> reply) {
        BankCalls.answer(reply, () -> admit(List.of(signed)));
    }

    @Override
    public void admitSeals(SealBatch batch, StreamObserver<Receivers> reply) {
        BankCalls.answer(reply, () -> admit(batch.getSignedList()));
    }

    @Override
    public void acknowledgeSeal(Signed signed, StreamObserver<Signed> reply) {
        BankCalls.answer(reply, () -> acknowledge(List.of(signed)).getSigned(0));
    }

    @Override
    public void acknowledgeSeals(SealBatch batch, StreamObserver<SealBatch> reply) {
        BankCalls.answer(reply, () -> acknowledge(batch.getSignedList()));
    }

    @Override
    public void signClose(Signed signed, StreamObserver<Signed> reply) {
        BankCalls.answer(reply, () -> {
            FederationFile file = federation.get();
            Close close = Close.read(signed)
                    .filter(any -> signed.getSigner().equals(Caller.current().name())
                            && file.verifier()
                                    .openFromClient(signed, Request.getDefaultInstance())
                                    .isPresent())
                    .orElseThrow(() -> Statuses.invalid("the close is malformed, or not signed by its caller"));
            BankCalls.requireBank(file, signed.getSigner(), close.bank());
            store.requireOwn();
            // A site that is catching up fails here.
            requireNotRemoved(close.night());
            accountOf(close.bank()).beginToClose(close);
            return signer.sign(close.statement());
        });
    }

    @Override
    public void listSeals(SealsWanted wanted, StreamObserver<SealsHeld> reply) {
        BankCalls.answer(reply, () -> {
            store.requireOwn();
            FederationFile file = federation.get();
            String client = Caller.current().name();
            boolean seesAll = Caller.current().kind() == Caller.Kind.SITE
                    || file.federation().roleOf(client).includes(ClientRole.READ);
            return page(
                    wanted,
                    seesAll
                            ? store.seals().banks(wanted.getNight())
                            : file.bankOf(client).stream().toList());
        });
    }

    @Override
    public void listNights(NightsWanted wanted, StreamObserver<NightsHeld> reply) {
        BankCalls.answer(reply, () -> {
            store.requireOwn();
            List<String> nights = store.seals().nights().stream()
                    .filter(night -> night.compareTo(wanted.getAfter()) > 0)
                    .sorted()
                    .toList();
            return NightsHeld.newBuilder()
                    .addAllNights(Iterables.limit(nights, NIGHTS_A_PAGE))
                    .setHasMore(nights.size() > NIGHTS_A_PAGE)
                    .build();
        });
    }

    private Receivers admit(List<Signed> batch) throws IOException {
        List<BankSeal> seals = BankCalls.batchOfCaller(federation.get(), batch);
        Optional<Close> close = closeBefore(seals.get(0));
        store.requireOwn();
        Receivers receivers = receivers();
        boolean hasRoom = false;
        for (BankSeal seal : seals) {
            if (!hasRoom && !store.sealedParts().isAdmitted(seal)) {
                reserve.require();
                hasRoom = true;
            }
            accountFor(seal, close).admit(seal, close);
        }
        return receivers;
    }

    private SealBatch acknowledge(List<Signed> batch) throws IOException {
        List<BankSeal> seals = BankCalls.batchOfCaller(federation.get(), batch);
        Optional<Close> close = closeBefore(seals.get(0));
        store.requireOwn();
        for (BankSeal seal : seals) {
            var unused = accountFor(seal, close);
        }
        accountOf(seals.get(0).content().getBank()).hold(seals, close);
        SealBatch.Builder statements = SealBatch.newBuilder();
        for (BankSeal seal : seals) {
            watch.accept(new SealCount.Listed(seal, true));
            statements.addSigned(signer.sign(Acknowledgements.statementFor(seal)));
        }
        return statements.build();
    }

    private SealsHeld page(SealsWanted wanted, List<String> banks) throws IOException {
        List<StoredFile> listing = new ArrayList<>();
        SealsHeld.Builder page = SealsHeld.newBuilder()
                .setHasMore(fillPage(wanted, banks, listing))
                .setTakesPayments(names.takesPayments().getAsBoolean());
        for (HeldFiles.Held held : store.heldFiles().examine(wanted.getNight(), listing)) {
            if (held.seal().isPresent()) {
                page.addFilesBuilder().setSeal(held.seal().get().signed()).setIsWhole(held.isWhole());
                // Two sites that lack a file must not keep each other counting.
                if (!held.isWhole() && Caller.current().kind() == Caller.Kind.CLIENT) {
                    watch.accept(new SealCount.Listed(held.seal().get(), false));
                }
            }
        }
        // An empty page would end the list.
        return page.getFilesCount() == 0 && page.getHasMore()
                ? page(
                        wanted.toBuilder()
                                .setAfterPath(Iterables.getLast(listing).path())
                                .build(),
                        banks)
                : page.build();
    }

    /** Returns whether there are more. */
    private boolean fillPage(SealsWanted wanted, List<String> banks, List<StoredFile> listing) throws IOException {
        Set<String> names = Set.copyOf(wanted.getNamesList());
        long bytes = 0;
        for (String bank : banks) {
            if (wanted.getAfterPath().compareTo(bank) > 0
                    && !wanted.getAfterPath().startsWith(bank)) {
                continue;
            }
            for (StoredFile file : store.heldFiles().list(wanted.getNight(), bank)) {
                String name = BankSeal.withoutSerial(file.path()).substring(bank.length() + 1);
                if (file.path().compareTo(wanted.getAfterPath()) <= 0 || !(names.isEmpty() || names.contains(name))) {
                    continue;
                }
                if (bytes >= PAGE_BYTES) {
                    return true;
                }
                listing.add(file);
                bytes += file.lengthBytes();
            }
        }
        return false;
    }

    /** Throws unless the seal is its bank's. Its signer may have been revoked since it was admitted, or listed in a close. */
    private BankAccount accountFor(BankSeal seal, Optional<Close> close) throws IOException {
        FederationFile file = federation.get();
        if (BankSeal.open(file.verifier(), seal.signed()).isEmpty()) {
            throw BankCalls.denied("the seal of " + seal.path() + " is not signed by a client of the federation");
        }
        if (!file.bankOf(seal.signed().getSigner())
                        .equals(Optional.of(seal.content().getBank()))
                && close.filter(bound -> bound.seals().contains(seal.digest())).isEmpty()
                && !store.sealedParts().isAdmitted(seal)) {
            BankCalls.requireBank(
                    file, seal.signed().getSigner(), seal.content().getBank());
        }
        FileNames.objectionToSealing(seal.content().getName()).ifPresent(reason -> {
            throw Statuses.invalid(reason);
        });
        return accountOf(seal.content().getBank());
    }

    private BankAccount accountOf(String bank) {
        return accounts.computeIfAbsent(bank, first -> new BankAccount(bank, settings.quotaOf(bank), store, names));
    }

    private static String nameOfClose(BankSeal seal) {
        return Nights.closeOf(seal.content().getNight(), seal.content().getBank());
    }

    /** The bank's close, if it is bound. Throws if the night takes nothing more. */
    private Optional<Close> closeBefore(BankSeal seal) {
        requireNotRemoved(seal.content().getNight());
        return names.closeOf(seal.content().getNight(), seal.content().getBank());
    }

    /** A dataset that is still needed can be refilled, but no bank gets a signature for a file that is about to go. */
    private void requireNotRemoved(String night) {
        if (names.isRemoved(night) && !(Caller.currentRole().includes(ClientRole.SUBMIT) && names.hasDataset(night))) {
            throw Statuses.invalid("night " + night + " was removed, and a night's name is used only once");
        }
    }

    private Receivers receivers() throws IOException {
        if (settings.isOneMachine()) {
            return Receivers.getDefaultInstance();
        }
        if (settings.receivers().isEmpty()) {
            throw Statuses.invalid("this site has a cluster, and takes no deliveries until its operator lists"
                    + " its machines under deliveries.receivers");
        }
        List<HostAndPort> addresses = new ArrayList<>(settings.receivers());
        Collections.shuffle(addresses);
        Receivers.Builder shown = Receivers.newBuilder();
        for (int index = 0; index < addresses.size() && shown.getReceiversCount() < RECEIVERS_SHOWN; index++) {
            String address = addresses.get(index).toString();
            store.sealedParts()
                    .certificateOfReceiver(address)
                    .ifPresent(certificate ->
                            shown.addReceiversBuilder().setAddress(address).setCertificate(certificate));
        }
        if (shown.getReceiversCount() == 0) {
            throw BankCalls.notYet("none of the site's receivers has started");
        }
        return shown.build();
    }
}
