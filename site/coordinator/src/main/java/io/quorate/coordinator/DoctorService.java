package io.quorate.coordinator;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.quorate.transport.Identity;
import io.quorate.transport.Versions;
import io.quorate.transport.wire.DoctorServiceGrpc;
import io.quorate.transport.wire.Examination;
import io.quorate.transport.wire.Nothing;

/** Tells {@code quorate doctor} what the core does not know. */
final class DoctorService extends DoctorServiceGrpc.DoctorServiceImplBase {
    private final Examination installation;
    private final StoreProbe store;

    DoctorService(SiteConfiguration site, StoreProbe store) {
        this.store = store;
        installation = Examination.newBuilder()
                .setRelease(Versions.release())
                .setFederationFingerprint(site.federation().fingerprint())
                .setKeysExposed(Identity.isExposed(site.identityFolder()))
                .setEngineSandboxed(site.engine().sandbox().isPresent())
                .build();
    }

    @Override
    public void examine(Nothing request, StreamObserver<Examination> reply) {
        // Without a handler, gRPC throws at an answer to a client that has hung up.
        ((ServerCallStreamObserver<Examination>) reply).setOnCancelHandler(() -> {});
        var unused = store.problem().thenAccept(problem -> {
            reply.onNext(installation.toBuilder()
                    .setStoreProblem(problem)
                    .setEpochMillis(System.currentTimeMillis())
                    .build());
            reply.onCompleted();
        });
    }
}
