package io.quorate.coordinator;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.quorate.transport.Identity;
import io.quorate.transport.Members;
import io.quorate.transport.Versions;
import io.quorate.transport.wire.DoctorServiceGrpc;
import io.quorate.transport.wire.Examination;
import io.quorate.transport.wire.Nothing;

/** Tells {@code quorate doctor} what the core does not know. */
final class DoctorService extends DoctorServiceGrpc.DoctorServiceImplBase {
    private final Examination installation;
    private final StoreProbe store;
    private final Members members;

    DoctorService(SiteConfiguration site, StoreProbe store, Members members) {
        this.members = members;
        this.store = store;
        installation = Examination.newBuilder()
                .setRelease(Versions.release())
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
                    .setFederationFingerprint(members.file().fingerprint())
                    .setStoreProblem(problem)
                    .setEpochMillis(System.currentTimeMillis())
                    .build());
            reply.onCompleted();
        });
    }
}
