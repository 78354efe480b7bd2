package io.quorate.client;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.StatusRuntimeException;
import io.quorate.protocol.model.Hasher;
import io.quorate.transport.Busy;
import io.quorate.transport.wire.DownloadPiece;
import io.quorate.transport.wire.DownloadRequest;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** One attempt to download one file from one site, into a temporary file of its own. */
final class DownloadAttempt implements Closeable {
    /** A tenth of what each of eight parallel downloads gets from one link of 200 Mbit/s. */
    private static final long BRISK_BYTES_PER_SECOND = 256 << 10;

    /** A site's piece. Bytes on the wire count only this far ahead of the data, or a liar could send padding for ever. */
    private static final long PIECE_BYTES = 256 << 10;

    /** The bytes that are wanted. A manifest's length is not known in advance, so this is only a bound. */
    record Wanted(DownloadRequest request, ByteString digest, long maxBytes, Supplier<MessageDigest> algorithm) {
        Wanted(DownloadRequest request, ByteString sha256, long maxBytes) {
            this(request, sha256, maxBytes, Hasher::newSha256);
        }
    }

    sealed interface End {}

    record Verified() implements End {}

    /** Asking this site again would not help. */
    record Wrong(String words) implements End {}

    record Broken(SiteFailure failure) implements End {}

    /** The site says that this client has as many downloads open as it may. */
    record TurnedAway(String words) implements End {}

    private final Context.CancellableContext call = Context.ROOT.withCancellation();
    private final CompletableFuture<End> end = new CompletableFuture<>();
    private final long startNanos = System.nanoTime();
    private final SiteSpeeds speeds;
    private final Path file;
    private final FileChannel out;
    private volatile long lastBytesNanos = startNanos;
    private volatile long receivedBytes;
    private long wireBytes;
    private long countedBytes;

    DownloadAttempt(Path file, SiteSpeeds speeds) throws IOException {
        this.speeds = speeds;
        this.file = file;
        this.out = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    void start(SiteConnection site, Wanted wanted, Executor threads, Runnable onEnd) {
        threads.execute(call.wrap(() -> {
            try {
                end.complete(receive(site, wanted));
            } catch (StatusRuntimeException e) {
                SiteFailure failure = SiteFailure.of(e.getStatus());
                end.complete(Busy.explains(e) ? new TurnedAway(failure.words()) : new Broken(failure));
            } catch (IOException e) {
                end.completeExceptionally(QuorateException.refused("write " + file, e));
            } finally {
                onEnd.run();
            }
        }));
    }

    Optional<End> end() {
        return end.isDone() ? Optional.of(Sites.join(end)) : Optional.empty();
    }

    Path file() {
        return file;
    }

    boolean hasRunFor(Duration time) {
        return System.nanoTime() - startNanos >= time.toNanos();
    }

    boolean hasReceivedData() {
        return receivedBytes > 0;
    }

    double bytesPerSecond() {
        return receivedBytes * 1e9 / Math.max(1, System.nanoTime() - startNanos);
    }

    boolean isBrisk(Duration slack) {
        return keepsUp(BRISK_BYTES_PER_SECOND, slack);
    }

    boolean isHopeless(Duration slack) {
        return speeds.isHopeless(slack) && !keepsUp(SiteSpeeds.HOPELESS_BYTES_PER_SECOND, slack);
    }

    @Override
    public void close() throws IOException {
        call.close();
        out.close();
        Files.deleteIfExists(file);
    }

    private boolean keepsUp(long bytesPerSecond, Duration slack) {
        long nowNanos = System.nanoTime();
        double dueBytes = (nowNanos - startNanos - slack.toNanos()) / 1e9 * bytesPerSecond;
        return nowNanos - lastBytesNanos < slack.toNanos() && receivedBytes >= dueBytes;
    }

    /** On a slow link that many transfers share, a whole piece can take minutes. */
    private synchronized void count(long moreWireBytes) {
        wireBytes += moreWireBytes;
        long bytes = Longs.constrainToRange(wireBytes, receivedBytes, receivedBytes + PIECE_BYTES);
        speeds.received(Math.max(0, bytes - countedBytes));
        countedBytes = Math.max(countedBytes, bytes);
    }

    private End receive(SiteConnection site, Wanted wanted) throws IOException {
        MessageDigest digest = wanted.algorithm().get();
        OutputStream sink = new DigestOutputStream(Channels.newOutputStream(out), digest);
        long length = 0;
        Iterator<DownloadPiece> pieces =
                site.files().withInterceptors(new WireMeter(this::count)).download(wanted.request());
        while (pieces.hasNext()) {
            ByteString data = pieces.next().getData();
            length += data.size();
            if (length > wanted.maxBytes()) {
                return new Wrong("served too many bytes");
            }
            if (!data.isEmpty()) {
                data.writeTo(sink);
                receivedBytes = length;
                lastBytesNanos = System.nanoTime();
                count(0);
            }
        }
        if (!ByteString.copyFrom(digest.digest()).equals(wanted.digest())) {
            return new Wrong("served wrong bytes");
        }
        out.force(true);
        return new Verified();
    }
}
