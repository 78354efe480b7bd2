package io.quorate.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Channel;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.quorate.transport.wire.FileServiceGrpc;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.UploadPiece;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;

/** One stream of files to one site. It sends no faster than the site reads, so memory stays bounded. */
final class UploadStream implements AutoCloseable {
    /** 10 ms of a 200 Mbit/s link. */
    private static final int PIECE_BYTES = 256 << 10;

    private final BlockingClientCall<UploadPiece, Nothing> call;

    private final LongConsumer onSent;
    private final Duration patience;

    UploadStream(SiteConnection site) {
        this(site, bytes -> {});
    }

    UploadStream(SiteConnection site, LongConsumer onSent) {
        this(site.channel(), onSent, Client.FOREVER);
    }

    /**
     * @param onSent is told the size of each piece that has left
     * @param patience for the site to take one piece
     */
    UploadStream(Channel channel, LongConsumer onSent, Duration patience) {
        this.patience = patience;
        this.onSent = onSent;
        call = FileServiceGrpc.newBlockingV2Stub(channel).upload();
    }

    /** Sends a file under the target that the piece names. */
    void send(UploadPiece.Builder target, Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            send(target, in);
        } catch (IOException e) {
            throw QuorateException.refused("read " + file, e);
        }
    }

    void send(UploadPiece.Builder target, ByteString content) {
        try {
            send(target, content.newInput());
        } catch (IOException e) {
            throw new UncheckedIOException("memory cannot be read", e);
        }
    }

    /** Returns when the site says that it has synced every file. */
    void finish() {
        call.halfClose();
        awaitReply();
    }

    @Override
    public void close() {
        call.cancel("the upload is over", null);
    }

    private void send(UploadPiece.Builder target, InputStream in) throws IOException {
        UploadPiece.Builder piece = target;
        byte[] data = in.readNBytes(PIECE_BYTES);
        do {
            write(piece.setData(UnsafeByteOperations.unsafeWrap(data)).build());
            onSent.accept(data.length);
            piece = UploadPiece.newBuilder();
            data = in.readNBytes(PIECE_BYTES);
        } while (data.length > 0);
    }

    private void write(UploadPiece piece) {
        try {
            if (!call.write(piece, patience.toMillis(), TimeUnit.MILLISECONDS)) {
                awaitReply();
                throw SiteConnection.trouble("ended an upload early");
            }
        } catch (TimeoutException e) {
            throw SiteConnection.trouble("stopped in the middle of an upload");
        } catch (StatusException e) {
            throw e.getStatus().asRuntimeException();
        } catch (InterruptedException e) {
            throw QuorateException.interrupted();
        }
    }

    private void awaitReply() {
        try {
            call.read();
        } catch (StatusException e) {
            throw e.getStatus().asRuntimeException();
        } catch (InterruptedException e) {
            throw QuorateException.interrupted();
        }
    }
}
