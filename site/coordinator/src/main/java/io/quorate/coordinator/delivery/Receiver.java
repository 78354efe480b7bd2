package io.quorate.coordinator.delivery;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.quorate.coordinator.store.Reserve;
import io.quorate.coordinator.store.Statuses;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.wire.Signed;
import io.quorate.store.SealedParts;
import io.quorate.store.Store;
import io.quorate.transport.Caller;
import io.quorate.transport.FederationFile;
import io.quorate.transport.wire.Frames;
import io.quorate.transport.wire.FramesWanted;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.PartFound;
import io.quorate.transport.wire.PartPiece;
import io.quorate.transport.wire.ReceiverServiceGrpc;
import io.quorate.transport.wire.SealedPart;
import io.quorate.transport.wire.SmallFiles;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the parts of sealed files into the store, and checks them against their seals. It remembers nothing between calls, and
 * has no key of the site's, so any number can run on the site's machines. It takes only what the coordinator has admitted.
 */
public final class Receiver extends ReceiverServiceGrpc.ReceiverServiceImplBase {
    private static final Logger LOG = LoggerFactory.getLogger(Receiver.class);

    /** Over a round trip of 80 ms, eight lanes then carry more than 1 Gbit/s. */
    private static final int READ_BYTES = 2 << 20;

    /**
     * So many parts keep a machine busy. Beyond them it takes only each client's first, and the rest wait. Otherwise the site's
     * bound on calls would make room by ending parts that are half sent.
     */
    static final int PARTS_AT_ONCE = 16;

    private final Multiset<String> senders = HashMultiset.create();
    private final SealedParts parts;
    private final Reserve reserve;
    private final Supplier<FederationFile> federation;

    public Receiver(Store store, long reserveBytes, Supplier<FederationFile> federation) {
        this.parts = store.sealedParts();
        this.reserve = new Reserve(store, reserveBytes);
        this.federation = federation;
    }

    @Override
    public void hasPart(SealedPart part, StreamObserver<PartFound> reply) {
        BankCalls.answer(
                reply,
                () -> PartFound.newBuilder()
                        .setIsIntact(parts.isIntact(admitted(part.getSeal()), part.getIndex()))
                        .build());
    }

    @Override
    public StreamObserver<PartPiece> receivePart(StreamObserver<Nothing> reply) {
        ((ServerCallStreamObserver<Nothing>) reply).setOnCancelHandler(() -> {});
        return new PartCall(reply);
    }

    @Override
    public void joinParts(Signed seal, StreamObserver<Nothing> reply) {
        BankCalls.answer(reply, () -> {
            parts.join(admitted(seal));
            return Nothing.getDefaultInstance();
        });
    }

    @Override
    public void receiveFiles(SmallFiles files, StreamObserver<Nothing> reply) {
        BankCalls.answer(reply, () -> {
            List<BankSeal> seals = BankCalls.batchOfCaller(
                    federation.get(), Lists.transform(files.getFilesList(), SmallFiles.File::getSeal));
            Map<BankSeal, ByteString> frames = new HashMap<>();
            for (int index = 0; index < seals.size(); index++) {
                frames.put(admitted(seals.get(index)), files.getFiles(index).getFrame());
            }
            reserve.require();
            parts.receiveWhole(frames);
            return Nothing.getDefaultInstance();
        });
    }

    @Override
    public void readFrames(FramesWanted wanted, StreamObserver<Frames> reply) {
        BankCalls.answer(reply, () -> {
            SealedPart part = wanted.getPart();
            return Frames.newBuilder()
                    .addAllFrames(parts.framesOf(
                            admitted(part.getSeal()), part.getIndex(), wanted.getFirstFrame(), READ_BYTES))
                    .build();
        });
    }

    /** The coordinator has checked the signature of every seal that it admits. */
    private BankSeal admitted(Signed signed) throws IOException {
        return admitted(BankCalls.sealOfCaller(federation.get(), signed));
    }

    private BankSeal admitted(BankSeal seal) throws IOException {
        if (!parts.isAdmitted(seal)) {
            throw BankCalls.notYet("the site has not admitted the seal of " + seal.path());
        }
        return seal;
    }

    private synchronized void enter(String client) {
        if (senders.contains(client) && senders.size() >= PARTS_AT_ONCE) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("the receiver is busy with other parts")
                    .asRuntimeException();
        }
        senders.add(client);
    }

    private synchronized void leave(String client) {
        senders.remove(client);
    }

    /** gRPC asks for the next piece only when this has dealt with the last, so a slow store slows the bank. */
    private final class PartCall implements StreamObserver<PartPiece> {
        private final StreamObserver<Nothing> reply;
        private Optional<SealedParts.Intake> intake = Optional.empty();
        private Optional<String> sender = Optional.empty();
        private long uncheckedBytes;
        private boolean hasEnded;

        PartCall(StreamObserver<Nothing> reply) {
            this.reply = reply;
        }

        @Override
        public void onNext(PartPiece piece) {
            try {
                if (!hasEnded) {
                    take(piece);
                }
            } catch (IOException | RuntimeException failure) {
                fail(failure);
            }
        }

        @Override
        public void onCompleted() {
            try {
                if (!hasEnded) {
                    begun().finish();
                    end();
                    reply.onNext(Nothing.getDefaultInstance());
                    reply.onCompleted();
                }
            } catch (IOException | RuntimeException failure) {
                fail(failure);
            }
        }

        @Override
        public void onError(Throwable cancellation) {
            end();
        }

        private void take(PartPiece piece) throws IOException {
            if (intake.isEmpty() && piece.hasPart()) {
                BankSeal seal = admitted(piece.getPart().getSeal());
                reserve.require();
                enter(Caller.current().name());
                sender = Optional.of(Caller.current().name());
                intake = Optional.of(parts.receive(seal, piece.getPart().getIndex()));
                return;
            }
            begun().add(piece.getFrame().toByteArray());
            uncheckedBytes += piece.getFrame().size();
            if (uncheckedBytes >= Reserve.CHECK_EVERY_BYTES) {
                uncheckedBytes = 0;
                reserve.require();
            }
        }

        private SealedParts.Intake begun() {
            return intake.orElseThrow(() -> Statuses.invalid("the first piece must name a part"));
        }

        private void fail(Exception failure) {
            end();
            reply.onError(Statuses.of(failure));
        }

        private void end() {
            hasEnded = true;
            sender.ifPresent(Receiver.this::leave);
            sender = Optional.empty();
            try {
                if (intake.isPresent()) {
                    intake.get().close();
                }
            } catch (IOException failure) {
                LOG.warn("a draft stays until the store is next swept: {}", failure.toString());
            }
            intake = Optional.empty();
        }
    }
}
