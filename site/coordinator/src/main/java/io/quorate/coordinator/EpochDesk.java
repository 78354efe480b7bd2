package io.quorate.coordinator;

import io.grpc.stub.StreamObserver;
import io.quorate.transport.EpochPages;
import io.quorate.transport.FederationFile;
import io.quorate.transport.wire.EpochEndPage;
import io.quorate.transport.wire.EpochEndRequest;
import io.quorate.transport.wire.EpochServiceGrpc;

/** Shows a client with an older file how the epochs have ended. It answers also while the site catches up. */
final class EpochDesk extends EpochServiceGrpc.EpochServiceImplBase {
    private final FederationFile file;

    EpochDesk(FederationFile file) {
        this.file = file;
    }

    @Override
    public void showEpochEnd(EpochEndRequest request, StreamObserver<EpochEndPage> reply) {
        EpochPages.answer(file, request, reply);
    }
}
