package io.quorate.bench.peers;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.quorate.bench.data.Lines;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Only reads the input and takes its SHA-256, which no runtime that checks its input that way can beat. */
final class Floor implements Peer {
    private final ExecutorService threads = Executors.newFixedThreadPool(PeerJob.CORES);

    @Override
    public void run(PeerJob job, Path input, Path output) throws Exception {
        List<Future<?>> hashes = new ArrayList<>();
        for (Path file : Lines.filesIn(input)) {
            hashes.add(threads.submit(() -> MoreFiles.asByteSource(file).hash(Hashing.sha256())));
        }
        for (Future<?> hash : hashes) {
            hash.get();
        }
    }
}
