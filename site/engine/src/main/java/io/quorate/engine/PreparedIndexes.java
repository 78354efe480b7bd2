package io.quorate.engine;

import com.google.common.util.concurrent.Futures;
import io.quorate.engine.model.HashingResult;
import io.quorate.engine.model.HashingStep;
import io.quorate.engine.plan.PreparationJob;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.ChunkSums;
import io.quorate.store.ChunksRead;
import io.quorate.store.Inputs;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionService;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Stores the indexes of the files that one preparation has read to their end. Spooled sums stay away from the driver, so the
 * machines index those files, many at a time. Not thread-safe.
 */
final class PreparedIndexes {
    /** Storing an index in HDFS or a bucket is mostly waiting. */
    private static final int INDEXES_AT_ONCE = 128;

    private final Inputs inputs;
    private final CompletionService<Written> writes;
    private final Function<List<HashingStep>, List<HashingResult>> machines;
    private final BiConsumer<PreparationJob.Hashed, Optional<ManifestFile>> indexed;
    private final List<PreparationJob.Hashed> spooled = new ArrayList<>();
    private int writing;

    private record Written(PreparationJob.Hashed read, Optional<ManifestFile> file) {}

    /** @param indexed is given no digest for a file whose reads leave a gap, or contradict each other */
    PreparedIndexes(
            Inputs inputs,
            Executor threads,
            Function<List<HashingStep>, List<HashingResult>> machines,
            BiConsumer<PreparationJob.Hashed, Optional<ManifestFile>> indexed) {
        this.inputs = inputs;
        this.writes = new ExecutorCompletionService<>(threads);
        this.machines = machines;
        this.indexed = indexed;
    }

    /**
     * Takes note of the writes that have ended, and starts more. It waits only for a free place, so one slow disk holds up only
     * its own files. Files with spooled sums wait for {@link #flush}.
     */
    void add(List<PreparationJob.Hashed> files) throws IOException {
        for (Future<Written> ended = writes.poll(); ended != null; ended = writes.poll()) {
            note(ended);
        }
        for (PreparationJob.Hashed file : files) {
            if (file.reads().stream().anyMatch(ChunksRead::isSpooled)) {
                spooled.add(file);
            } else {
                awaitAllBut(INDEXES_AT_ONCE - 1);
                var unused = writes.submit(() -> new Written(file, indexHere(file)));
                writing++;
            }
        }
    }

    private void awaitAllBut(int most) throws IOException {
        try {
            while (writing > most) {
                note(writes.take());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while indexes were stored");
        }
    }

    private void note(Future<Written> ended) throws IOException {
        writing--;
        Written written = Futures.getChecked(ended, IOException.class);
        indexed.accept(written.read(), written.file());
    }

    private Optional<ManifestFile> indexHere(PreparationJob.Hashed file) throws IOException {
        Optional<ChunkSums> sums = inputs.spool().join(file.lengthBytes(), file.reads());
        return sums.isEmpty()
                ? Optional.empty()
                : Optional.of(inputs.indexWithoutSync(file.path(), file.lengthBytes(), sums.get()));
    }

    /** Returns when all that was added is indexed. */
    void finish() throws IOException {
        flush();
        awaitAllBut(0);
    }

    void flush() throws IOException {
        if (spooled.isEmpty()) {
            return;
        }
        Map<String, ManifestFile> digests = new HashMap<>();
        for (HashingResult result : machines.apply(spooled.stream()
                .<HashingStep>map(file ->
                        new HashingStep.Index(file.path(), file.lengthBytes(), file.reads(), /* syncs= */ false))
                .toList())) {
            if (result instanceof HashingResult.Failed failed) {
                throw new IOException(failed.description());
            }
            ((HashingResult.Hashed) result).files().forEach(file -> digests.put(file.getPath(), file));
        }
        spooled.forEach(file -> indexed.accept(file, Optional.ofNullable(digests.get(file.path()))));
        spooled.clear();
    }
}
