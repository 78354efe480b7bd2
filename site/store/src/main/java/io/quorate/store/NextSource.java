package io.quorate.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;

/**
 * Opens a reader's next file while it still reads the one before, so that its disk does not wait for a NameNode. One file at most is open
 * ahead. Not thread-safe.
 */
final class NextSource implements Closeable {
    /** An input file, as the job with this serial reads it. */
    record Name(int job, String path, boolean isUnhashed) {
        Volume.Source openIn(Volume volume) throws IOException {
            return isUnhashed ? volume.openToHash(path) : volume.open(path);
        }
    }

    private record Opening(Name name, CompletableFuture<Volume.Source> source) {}

    private final Volume volume;
    private final Executor threads;
    private Optional<Opening> opening = Optional.empty();

    NextSource(Volume volume, Executor threads) {
        this.volume = volume;
        this.threads = threads;
    }

    /** Returns at once. It does nothing if a file is being opened ahead already. */
    void expect(Name name) {
        if (opening.isEmpty()) {
            CompletableFuture<Volume.Source> source = new CompletableFuture<>();
            threads.execute(() -> {
                try {
                    source.complete(name.openIn(volume));
                } catch (IOException | RuntimeException | Error e) {
                    source.completeExceptionally(e);
                }
            });
            opening = Optional.of(new Opening(name, source));
        }
    }

    boolean isExpecting() {
        return opening.isPresent();
    }

    /** The caller closes it. */
    Volume.Source open(Name name) throws IOException, InterruptedException {
        if (opening.filter(ahead -> ahead.name().equals(name)).isEmpty()) {
            close();
            return name.openIn(volume);
        }
        try {
            Volume.Source source = opening.orElseThrow().source().get();
            opening = Optional.empty();
            return source;
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        }
    }

    /** Does not wait for an opening that hangs. */
    @Override
    public void close() {
        opening.ifPresent(ahead -> {
            var unused = ahead.source().thenAccept(NextSource::closeUnread);
        });
        opening = Optional.empty();
    }

    private static void closeUnread(Volume.Source source) {
        try {
            source.close();
        } catch (IOException e) {
            // Nothing was read from it.
        }
    }
}
