package io.quorate.client;

import io.grpc.Deadline;
import io.quorate.transport.DurableFiles;
import io.quorate.transport.wire.DownloadRequest;
import io.quorate.transport.wire.PartOfJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Fetches the parts of one committed job into a folder, several at a time, and spread over their holders. */
final class PartFetcher {
    /** Enough to hide the round trip before each small part. */
    private static final int PARALLEL_PARTS = 8;

    private final Sites sites;
    private final Outcome outcome;
    private final List<Path> targets;
    private final Optional<Deadline> deadline;
    private final IntFunction<DownloadRequest> source;
    private final Set<String> passedOver = ConcurrentHashMap.newKeySet();
    private final SiteSpeeds speeds = new SiteSpeeds();
    private final AtomicInteger nextPart = new AtomicInteger();

    PartFetcher(Sites sites, Outcome outcome, List<Path> targets, Optional<Deadline> deadline) {
        this(
                sites,
                outcome,
                targets,
                deadline,
                index -> DownloadRequest.newBuilder()
                        .setPart(PartOfJob.newBuilder()
                                .setJobId(outcome.job().getId())
                                .setIndex(index))
                        .build());
    }

    /** @param source where the sites keep each part. Wherever that is, the receipt says what its bytes must be */
    PartFetcher(
            Sites sites,
            Outcome outcome,
            List<Path> targets,
            Optional<Deadline> deadline,
            IntFunction<DownloadRequest> source) {
        this.source = source;
        this.sites = sites;
        this.outcome = outcome;
        this.targets = targets;
        this.deadline = deadline;
    }

    void fetchAll() {
        SortedMap<String, BitSet> stored = outcome.storedParts();
        Sites.join(CompletableFuture.allOf(IntStream.range(0, PARALLEL_PARTS)
                .mapToObj(unused -> CompletableFuture.runAsync(() -> work(stored), sites.threads()))
                .toArray(CompletableFuture<?>[]::new)));
    }

    private void work(SortedMap<String, BitSet> stored) {
        List<Integer> parts = outcome.partsWithFiles();
        try {
            for (int next = nextPart.getAndIncrement(); next < parts.size(); next = nextPart.getAndIncrement()) {
                fetch(parts.get(next), targets.get(parts.get(next)), stored);
            }
        } catch (IOException e) {
            throw QuorateException.refused("write to " + targets.get(0).getParent(), e);
        } finally {
            // After a failure the other workers stop too.
            nextPart.set(parts.size());
        }
    }

    void fetchOne(int index, Path target) throws IOException {
        fetch(index, target, outcome.storedParts());
    }

    private void fetch(int index, Path target, SortedMap<String, BitSet> stored) throws IOException {
        Content content = Content.of(outcome.parts().get(index));
        if (content.lengthBytes() == 0) {
            Files.write(target, new byte[0]);
        }
        if (Files.isRegularFile(target) && Content.of(target).equals(content)) {
            // Whoever put it there may not have synced it.
            DurableFiles.sync(target);
            return;
        }
        Files.deleteIfExists(target);
        Transfer.Wanted wanted = new Transfer.Wanted(source.apply(index), content.sha256(), content.lengthBytes());
        try (Download download =
                new Download(sites, speeds, wanted, target, passedOver::add, Download.lastTurn(sites))) {
            download.run(order(index, stored), 1, target.getFileName().toString(), deadline);
        }
    }

    /** Holders first. The others come next, since copies are restored and spread after the receipt is made. */
    private List<String> order(int index, SortedMap<String, BitSet> stored) {
        List<String> holders = new ArrayList<>(stored.keySet());
        holders.removeIf(site -> !stored.get(site).get(index));
        Collections.rotate(holders, index);
        List<String> order = new ArrayList<>(holders);
        sites.federation().sites().stream()
                .filter(site -> !holders.contains(site))
                .forEach(order::add);
        Set<String> last = Set.copyOf(passedOver);
        order.sort(Comparator.comparing(last::contains));
        return order;
    }
}
