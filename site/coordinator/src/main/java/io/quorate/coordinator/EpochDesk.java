package io.quorate.coordinator;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.quorate.coordinator.core.CoreLoop;
import io.quorate.protocol.register.PlanStanding;
import io.quorate.protocol.site.SiteCore;
import io.quorate.transport.Caller;
import io.quorate.transport.EpochPages;
import io.quorate.transport.FederationFile;
import io.quorate.transport.wire.BoundPlan;
import io.quorate.transport.wire.EpochEndPage;
import io.quorate.transport.wire.EpochEndRequest;
import io.quorate.transport.wire.EpochServiceGrpc;
import io.quorate.transport.wire.Nothing;
import java.util.concurrent.CompletableFuture;

/** Shows a client with an older file how the epochs have ended, also while the site catches up, and a bank how this one may. */
final class EpochDesk extends EpochServiceGrpc.EpochServiceImplBase {
    private final FederationFile file;
    private final CoreLoop loop;

    EpochDesk(FederationFile file, CoreLoop loop) {
        this.loop = loop;
        this.file = file;
    }

    @Override
    public void showEpochEnd(EpochEndRequest request, StreamObserver<EpochEndPage> reply) {
        EpochPages.answer(file, request, reply);
    }

    @Override
    public void showPlan(Nothing request, StreamObserver<BoundPlan> reply) {
        ClientService.answer(reply, boundPlan());
    }

    /** On the account of the call that is being handled. */
    CompletableFuture<BoundPlan> boundPlan() {
        return loop.readIfCaughtUp(Caller.current().name(), SiteCore::planStanding)
                .thenApply(EpochDesk::shown);
    }

    private static BoundPlan shown(PlanStanding standing) {
        if (!standing.isKnown()) {
            throw Status.UNAVAILABLE
                    .withDescription("a change of the sites is being decided")
                    .asRuntimeException();
        }
        BoundPlan.Builder shown = BoundPlan.newBuilder();
        standing.bound().ifPresent(shown::setPlan);
        return shown.build();
    }
}
