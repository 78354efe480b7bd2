package io.quorate.coordinator.store;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.quorate.store.StoreHook;
import io.quorate.transport.wire.DownloadPiece;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams one file to a client, as fast as the client takes it. gRPC runs its handlers one at a time. */
final class DownloadCall {
    private static final Logger LOG = LoggerFactory.getLogger(DownloadCall.class);

    // 10 ms of a 200 Mbit/s link.
    private static final int PIECE_BYTES = 256 * 1024;

    private final ServerCallStreamObserver<DownloadPiece> reply;
    private final InputStream in;
    private final List<StoreHook> hooks;
    private final Runnable onDamage;
    private final byte[] buffer = new byte[PIECE_BYTES];
    private boolean over;

    DownloadCall(
            ServerCallStreamObserver<DownloadPiece> reply, InputStream in, List<StoreHook> hooks, Runnable onDamage) {
        this.reply = reply;
        this.in = in;
        this.hooks = hooks;
        this.onDamage = onDamage;
    }

    void start() {
        reply.setOnCancelHandler(this::end);
        reply.setOnReadyHandler(this::pump);
        pump();
    }

    private void pump() {
        try {
            while (!over && reply.isReady()) {
                int length = in.read(buffer);
                if (length < 0) {
                    end();
                    reply.onCompleted();
                } else {
                    hooks.forEach(hook -> hook.served(buffer, 0, length));
                    reply.onNext(DownloadPiece.newBuilder()
                            .setData(ByteString.copyFrom(buffer, 0, length))
                            .build());
                }
            }
        } catch (IOException failure) {
            end();
            onDamage.run();
            reply.onError(Status.DATA_LOSS
                    .withDescription("this site's copy is damaged: " + failure.getMessage())
                    .asRuntimeException());
        }
    }

    private void end() {
        over = true;
        try {
            in.close();
        } catch (IOException failure) {
            LOG.debug("could not close a file after reading it", failure);
        }
    }
}
