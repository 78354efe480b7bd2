package io.quorate.client;

import io.grpc.Deadline;
import io.quorate.protocol.model.Folders;
import io.quorate.transport.DurableFiles;
import io.quorate.transport.wire.DownloadRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/** Fetches files of one committed job, several at a time, and spread over the holders of their parts. */
final class PartFetcher {
    /** Enough to hide the round trip before each small part. */
    private static final int PARALLEL_PARTS = 8;

    /** Each part may have a file in every folder, so most are so small that only the round trip counts. */
    private static final int PARALLEL_FILES_IN_FOLDERS = 32;

    /** Fetches one of several things. */
    interface Errand {
        void run(int index) throws IOException;
    }

    private final Sites sites;
    private final int workers;
    private final SortedMap<String, BitSet> stored;
    private final Optional<Deadline> deadline;
    private final Function<ResultFile, DownloadRequest> source;
    private final Set<String> passedOver = ConcurrentHashMap.newKeySet();
    private final SiteSpeeds speeds = new SiteSpeeds();

    PartFetcher(Sites sites, Outcome outcome, Optional<Deadline> deadline) {
        this(sites, outcome, deadline, file -> requestFor(outcome, file));
    }

    /** @param source where the sites keep each file. Wherever that is, the receipt says what its bytes must be */
    PartFetcher(
            Sites sites, Outcome outcome, Optional<Deadline> deadline, Function<ResultFile, DownloadRequest> source) {
        this.source = source;
        this.sites = sites;
        this.workers = outcome.hasFolders() ? PARALLEL_FILES_IN_FOLDERS : PARALLEL_PARTS;
        this.stored = outcome.storedParts();
        this.deadline = deadline;
    }

    private static DownloadRequest requestFor(Outcome outcome, ResultFile file) {
        DownloadRequest.Builder request = DownloadRequest.newBuilder();
        String id = outcome.job().getId();
        if (outcome.hasFolders()) {
            request.getFolderFileBuilder().setJobId(id).setFolder(file.folder()).setPart(file.part());
        } else {
            request.getPartBuilder().setJobId(id).setIndex(file.part());
        }
        return request.build();
    }

    /** Puts each file, verified and synced, at its path. */
    void fetchAll(Map<ResultFile, Path> targets, PlacedFiles placed) throws IOException {
        List<ResultFile> files = List.copyOf(targets.keySet());
        inParallel(files.size(), index -> fetchOne(files.get(index), targets.get(files.get(index)), placed));
    }

    void inParallel(int count, Errand errand) throws IOException {
        AtomicInteger next = new AtomicInteger();
        Supplier<Boolean> worker = () -> {
            try {
                for (int index = next.getAndIncrement(); index < count; index = next.getAndIncrement()) {
                    errand.run(index);
                }
                return true;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                // After a failure the other workers stop too.
                next.set(count);
            }
        };
        try {
            var unused = AwaitedWorkers.run(sites.threads(), workers, worker);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    void fetchOne(ResultFile file, Path target, PlacedFiles placed) throws IOException {
        if (placed.holds(target, file.content())) {
            // Whoever put it there may not have synced it.
            DurableFiles.sync(target);
            return;
        }
        if (file.lengthBytes() == 0) {
            placed.write(target, new byte[0]);
            return;
        }
        placed.delete(target);
        download(
                file.part(),
                new DownloadAttempt.Wanted(source.apply(file), file.sha256(), file.lengthBytes()),
                target,
                placed,
                Folders.prefix(file.folder()) + target.getFileName());
    }

    /** Fetches something that the holders of this part can serve. */
    void download(int part, DownloadAttempt.Wanted wanted, Path target, PlacedFiles placed, String subject)
            throws IOException {
        try (Download download =
                new Download(sites, speeds, wanted, target, placed, passedOver::add, Download.lastTurn(sites))) {
            download.run(order(part), 1, subject, deadline);
        }
    }

    /** Holders first. The others come next, since copies are restored and spread after the receipt is made. */
    private List<String> order(int index) {
        List<String> holders = new ArrayList<>(stored.keySet());
        holders.removeIf(site ->
                !stored.get(site).get(index) || !sites.federation().siteKeys().containsKey(site));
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
