package io.quorate.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.BlockingClientCall;
import io.quorate.protocol.evidence.Acknowledgements;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Signed;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.PartPiece;
import io.quorate.transport.wire.ReceiverServiceGrpc;
import io.quorate.transport.wire.Receivers;
import io.quorate.transport.wire.SealedPart;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** The way of one sealed file to one site: it is admitted, its parts are stored side by side and joined, and the site signs. */
final class Trip {
    /**
     * Parts that go to one site at once. A connection carries about 2 MiB in a round trip, so over 80 ms four sites' lanes
     * fill half of 10 Gbit/s: journal/fast-deliveries.md. Their threads also do the compressing.
     */
    static final int LANES = 8;

    /** Files that go to one site at once. A small one is four round trips, and a site takes 32 of a client's calls of a kind. */
    static final int FILES_AT_ONCE = 24;

    /** So many of these at once fill a connection's window, once they are compressed. */
    private static final int SMALL_FILE_BYTES = BankSeal.FRAME_BYTES;

    /** A call is tried at so many receivers before the site is asked for them again. */
    private static final int TRIES_OF_A_CALL = 3;

    interface FrameSource {
        ByteString frameOf(int part, int number);
    }

    private final SiteConnection site;
    private final ReceiverLanes lanes;
    private final ExecutorService partThreads;
    private final BankSeal seal;
    private final FrameSource frames;
    private final LongConsumer onProgress;
    /** For each part, the most bytes that any attempt has got through. */
    private final AtomicIntegerArray reached;

    private final Set<Integer> stored = ConcurrentHashMap.newKeySet();

    private volatile boolean mayBeThere = true;

    /** @param onProgress is told of bytes that have left or were found there, but not of those that are sent again */
    Trip(
            SiteConnection site,
            ReceiverLanes lanes,
            ExecutorService partThreads,
            BankSeal seal,
            FrameSource frames,
            LongConsumer onProgress) {
        this.site = site;
        this.lanes = lanes;
        this.partThreads = partThreads;
        this.seal = seal;
        this.frames = frames;
        this.onProgress = onProgress;
        this.reached = new AtomicIntegerArray(seal.parts());
    }

    /** No site has listed the file, so a small one is sent without the question whether it is there. */
    void expectNothingThere() {
        mayBeThere = false;
    }

    /** Returns the site's statement, or throws as gRPC does. The next attempt goes on where this one stopped. */
    @CanIgnoreReturnValue
    Signed attempt(SignatureVerifier verifier) {
        Receivers receivers = site.banks().admitSeal(seal.signed());
        onProgress.accept(0);
        storeParts(receivers);
        // Should the join fail, the site may have lost any of them.
        stored.clear();
        atSomeReceiver(receivers, true, channel -> ask(channel).joinParts(seal.signed()));
        Signed statement = site.banks().acknowledgeSeal(seal.signed());
        requireStatement(site, verifier, statement, seal);
        return statement;
    }

    static void requireStatement(SiteConnection site, SignatureVerifier verifier, Signed statement, BankSeal seal) {
        if (!statement.getSigner().equals(site.name()) || !Acknowledgements.isFor(verifier, statement, seal)) {
            throw SiteConnection.trouble("has not signed for the file's seal");
        }
    }

    private boolean isSmall() {
        return seal.content().getLengthBytes() <= SMALL_FILE_BYTES;
    }

    /** Once one has failed, those that have not begun wait for the next attempt. */
    private void storeParts(Receivers receivers) {
        AtomicReference<RuntimeException> failure = new AtomicReference<>();
        List<Future<?>> parts = new ArrayList<>();
        for (int each = 0; each < seal.parts(); each++) {
            int index = each;
            parts.add(partThreads.submit(Context.current().wrap(() -> {
                try {
                    if (failure.get() == null && !stored.contains(index)) {
                        storePart(receivers, index);
                    }
                } catch (RuntimeException thrown) {
                    failure.compareAndSet(null, thrown);
                }
            })));
        }
        parts.forEach(Sites::join);
        if (failure.get() != null) {
            throw failure.get();
        }
    }

    private void storePart(Receivers receivers, int index) {
        SealedPart part =
                SealedPart.newBuilder().setSeal(seal.signed()).setIndex(index).build();
        atSomeReceiver(
                receivers,
                seal.lengthOfPart(index) < seal.content().getPartBytes() / LANES,
                channel ->
                        (mayBeThere || !isSmall()) && ask(channel).hasPart(part).getIsIntact()
                                ? part
                                : send(channel, part));
        reach(index, seal.lengthOfPart(index));
        stored.add(index);
    }

    /** One machine's refusal is not the site's: it may only lack the latest federation's file. */
    private void atSomeReceiver(Receivers receivers, boolean isBrief, Function<ManagedChannel, Object> call) {
        for (int triesLeft = Math.min(TRIES_OF_A_CALL, receivers.getReceiversCount()); ; ) {
            try {
                var unused = isSmall() ? lanes.callShared(receivers, call) : lanes.call(receivers, isBrief, call);
                return;
            } catch (StatusRuntimeException failure) {
                if (failure.getStatus().getCode() == Status.Code.RESOURCE_EXHAUSTED) {
                    awaitATurn();
                } else if (--triesLeft <= 0) {
                    throw failure;
                }
            }
        }
    }

    /** A busy receiver still takes one part of this client's, so the file gets on meanwhile. */
    private void awaitATurn() {
        try {
            Thread.sleep(site.patience().poll().toMillis());
        } catch (InterruptedException closed) {
            throw QuorateException.interrupted();
        }
    }

    private Nothing send(ManagedChannel channel, SealedPart part) {
        BlockingClientCall<PartPiece, Nothing> call =
                ReceiverServiceGrpc.newBlockingV2Stub(channel).receivePart();
        long patienceMillis = site.patience().decision().toMillis();
        int index = part.getIndex();
        try {
            boolean isOpen =
                    call.write(PartPiece.newBuilder().setPart(part).build(), patienceMillis, TimeUnit.MILLISECONDS);
            for (int done = 0; isOpen && done < seal.lengthOfPart(index); done += BankSeal.FRAME_BYTES) {
                reach(index, done);
                ByteString frame = frames.frameOf(index, done / BankSeal.FRAME_BYTES);
                isOpen = call.write(
                        PartPiece.newBuilder().setFrame(frame).build(), patienceMillis, TimeUnit.MILLISECONDS);
            }
            call.halfClose();
            // A site that has ended the call early says why here.
            return Optional.ofNullable(call.read(patienceMillis, TimeUnit.MILLISECONDS))
                    .orElseThrow(() -> SiteConnection.trouble("ended an upload without an answer"));
        } catch (TimeoutException silent) {
            throw SiteConnection.trouble("stopped in the middle of an upload");
        } catch (StatusException failure) {
            throw failure.getStatus().asRuntimeException();
        } catch (InterruptedException closed) {
            throw QuorateException.interrupted();
        } finally {
            call.cancel("the upload is over", null);
        }
    }

    private void reach(int index, int bytes) {
        int before = reached.getAndAccumulate(index, bytes, Math::max);
        if (bytes > before) {
            onProgress.accept(bytes - before);
        }
    }

    /** A receiver may read a whole part, or the tables of all, before it answers. */
    private ReceiverServiceGrpc.ReceiverServiceBlockingStub ask(ManagedChannel channel) {
        return ReceiverServiceGrpc.newBlockingStub(channel)
                .withDeadline(Patience.after(site.patience().decision()));
    }
}
