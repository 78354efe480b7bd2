package io.quorate.transport;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.quorate.protocol.model.Federation;
import io.quorate.transport.wire.BoundPlan;
import io.quorate.transport.wire.EpochServiceGrpc;
import io.quorate.transport.wire.Nothing;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * A site's question to all sites, whether a change of them is bound. If n-f know of none, one of those must confirm any plan,
 * and will first count the files that were held before the question. Thread-safe.
 */
public final class PlanInquiry implements AutoCloseable {
    /** A client gives the whole call 15. */
    private static final long ANSWER_SECONDS = 10;

    private final Federation federation;
    private final Supplier<CompletableFuture<BoundPlan>> own;
    private final List<ManagedChannel> peers;

    /** It connects to nobody before the first question. */
    public PlanInquiry(
            Federation federation, Identity self, List<SiteEntry> peers, Supplier<CompletableFuture<BoundPlan>> own) {
        this.federation = federation;
        this.own = own;
        this.peers = peers.stream().map(peer -> Channels.toSite(self, peer)).toList();
    }

    /** It blocks until that is settled. False if too few answer. */
    public boolean isNoneBound() {
        BlockingQueue<Boolean> denials = new LinkedBlockingQueue<>();
        peers.forEach(peer -> ask(peer, denials));
        var unused = own.get()
                .thenApply(shown -> !shown.hasPlan())
                .orTimeout(ANSWER_SECONDS, TimeUnit.SECONDS)
                .handle((denies, failure) -> denials.add(failure == null && denies));
        int missing = federation.size() - federation.faults();
        for (int open = peers.size() + 1; missing > 0 && missing <= open; open--) {
            missing -= Uninterruptibles.takeUninterruptibly(denials) ? 1 : 0;
        }
        return missing == 0;
    }

    private void ask(ManagedChannel peer, BlockingQueue<Boolean> denials) {
        AtomicInteger epoch = new AtomicInteger();
        peer.resetConnectBackoff();
        EpochServiceGrpc.newStub(peer)
                .withInterceptors(EpochHeader.hearing(epoch::set))
                .withDeadlineAfter(ANSWER_SECONDS, TimeUnit.SECONDS)
                .showPlan(Nothing.getDefaultInstance(), new StreamObserver<>() {
                    private boolean denies;

                    @Override
                    public void onNext(BoundPlan shown) {
                        denies = !shown.hasPlan();
                    }

                    /** A release before level 10 of the wire confirms no plan. */
                    @Override
                    public void onError(Throwable failure) {
                        denies = Status.fromThrowable(failure).getCode() == Status.Code.UNIMPLEMENTED;
                        onCompleted();
                    }

                    /** A site of a later epoch speaks of the change after this one. */
                    @Override
                    public void onCompleted() {
                        denials.add(denies && epoch.get() == federation.epoch());
                    }
                });
    }

    @Override
    public void close() {
        peers.forEach(ManagedChannel::shutdownNow);
    }
}
