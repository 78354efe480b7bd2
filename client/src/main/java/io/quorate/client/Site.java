package io.quorate.client;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.quorate.transport.wire.ClientServiceGrpc;
import io.quorate.transport.wire.FileServiceGrpc;
import java.time.Duration;

/** The connection to one site. */
record Site(String name, ManagedChannel channel, Patience patience) {

    /** For a call that the site should answer at once. */
    ClientServiceGrpc.ClientServiceBlockingStub ask() {
        return ask(Duration.ZERO);
    }

    /** For a call that the site may hold for so long. */
    ClientServiceGrpc.ClientServiceBlockingStub ask(Duration wait) {
        return ClientServiceGrpc.newBlockingStub(channel).withDeadline(Patience.after(wait.plus(patience.answer())));
    }

    /** Transfers take as long as their size demands, so the caller must cancel one that stalls. */
    FileServiceGrpc.FileServiceBlockingStub files() {
        return FileServiceGrpc.newBlockingStub(channel);
    }

    /** Ends an errand with something that the site did wrong, or cannot do yet. It will be asked again. */
    static StatusRuntimeException trouble(String description) {
        return Status.UNAVAILABLE.withDescription(description).asRuntimeException();
    }
}
