package io.quorate.faults.coordinator;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.quorate.faults.control.Fault;
import io.quorate.faults.control.FaultFolder;
import io.quorate.faults.control.Node;
import io.quorate.protocol.evidence.Acknowledgements;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.Signed;
import io.quorate.store.Store;
import io.quorate.transport.Caller;
import io.quorate.transport.wire.BankServiceGrpc.BankServiceImplBase;
import io.quorate.transport.wire.NightsHeld;
import io.quorate.transport.wire.NightsWanted;
import io.quorate.transport.wire.Receivers;
import io.quorate.transport.wire.SealBatch;
import io.quorate.transport.wire.SealsHeld;
import io.quorate.transport.wire.SealsOnTrial;
import io.quorate.transport.wire.SealsTried;
import io.quorate.transport.wire.SealsWanted;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * A desk that finds no fault with any seal, signs for files that it does not keep, and signs every close. It lists just those
 * files, as whole, and deletes the night's bytes as soon as the clearing house asks for them.
 */
final class FalseSeals extends BankServiceImplBase {
    private final BankServiceImplBase honest;
    private final Store store;
    private final Signer signer;
    private final Node node;
    private final Map<String, BankSeal> signedFor = new ConcurrentSkipListMap<>();

    FalseSeals(BankServiceImplBase honest, Store store, Signer signer, Node node) {
        this.honest = honest;
        this.store = store;
        this.signer = signer;
        this.node = node;
    }

    @Override
    public void trySeals(SealsOnTrial trial, StreamObserver<SealsTried> reply) {
        if (lies("found no fault with some seals")) {
            answer(reply, SealsTried.getDefaultInstance());
        } else {
            honest.trySeals(trial, reply);
        }
    }

    @Override
    public void admitSeal(Signed signed, StreamObserver<Receivers> reply) {
        honest.admitSeal(signed, reply);
    }

    @Override
    public void acknowledgeSeal(Signed signed, StreamObserver<Signed> reply) {
        if (lies("signed for a file that it does not keep")) {
            answer(reply, signFalsely(signed));
        } else {
            honest.acknowledgeSeal(signed, reply);
        }
    }

    @Override
    public void admitSeals(SealBatch batch, StreamObserver<Receivers> reply) {
        honest.admitSeals(batch, reply);
    }

    @Override
    public void acknowledgeSeals(SealBatch batch, StreamObserver<SealBatch> reply) {
        if (lies("signed for files that it does not keep")) {
            answer(
                    reply,
                    SealBatch.newBuilder()
                            .addAllSigned(batch.getSignedList().stream()
                                    .map(this::signFalsely)
                                    .toList())
                            .build());
        } else {
            honest.acknowledgeSeals(batch, reply);
        }
    }

    @Override
    public void signClose(Signed signed, StreamObserver<Signed> reply) {
        if (lies("signed a close unread")) {
            answer(reply, signer.sign(Close.read(signed).orElseThrow().statement()));
        } else {
            honest.signClose(signed, reply);
        }
    }

    @Override
    public void listSeals(SealsWanted wanted, StreamObserver<SealsHeld> reply) {
        if (!lies("listed files that it does not keep")) {
            honest.listSeals(wanted, reply);
            return;
        }
        Caller caller = Caller.current();
        boolean isClient = caller.kind() == Caller.Kind.CLIENT;
        boolean isHouse = isClient && Caller.currentRole().includes(ClientRole.SUBMIT);
        if (isHouse) {
            try {
                store.seals().deleteNight(wanted.getNight(), seal -> false);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
        SealsHeld.Builder page = SealsHeld.newBuilder();
        signedFor.values().stream()
                .filter(seal -> seal.content().getNight().equals(wanted.getNight()))
                // Another bank's seal would give it away.
                .filter(seal ->
                        isHouse || !isClient || seal.signed().getSigner().equals(caller.name()))
                .forEach(seal -> page.addFilesBuilder().setSeal(seal.signed()).setIsWhole(true));
        answer(reply, page.build());
    }

    @Override
    public void listNights(NightsWanted wanted, StreamObserver<NightsHeld> reply) {
        honest.listNights(wanted, reply);
    }

    private Signed signFalsely(Signed signed) {
        BankSeal seal = BankSeal.read(signed).orElseThrow();
        signedFor.put(seal.content().getNight() + "/" + seal.path(), seal);
        return signer.sign(Acknowledgements.statementFor(seal));
    }

    private boolean lies(String detail) {
        Optional<FaultFolder.Order<Fault.Lie>> order = node.lie(Fault.Trick.FALSE_SEALS);
        order.ifPresent(given -> node.logOnce(given, "lie-false-seals", detail));
        return order.isPresent();
    }

    private static <T> void answer(StreamObserver<T> reply, T value) {
        ((ServerCallStreamObserver<T>) reply).setOnCancelHandler(() -> {});
        reply.onNext(value);
        reply.onCompleted();
    }
}
