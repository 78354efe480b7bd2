package io.quorate.client;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.transport.SealCount;
import io.quorate.transport.Units;
import io.quorate.transport.wire.Frames;
import io.quorate.transport.wire.FramesWanted;
import io.quorate.transport.wire.ReceiverServiceGrpc;
import io.quorate.transport.wire.Receivers;
import io.quorate.transport.wire.SealedPart;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Gives a site the sealed files that it lacks. Their frames come from another site through this client, so no input
 * crosses between sites, and none touches this machine's disk. The site checks them against the seal. Thread-safe.
 */
final class HoleFilling implements AutoCloseable {
    /** For each site, uncompressed. It takes a link of 1 Gbit/s about a minute. More takes a refill. */
    static final long MAX_BYTES = 16L << 30;

    private final Sites sites;
    private final Function<SiteConnection, ReceiverLanes> newLanes;
    private final SealCensus census;
    private final long mostBytes;
    private final ListMultimap<ManifestFile, SealCount.Holders> seals;
    private final List<SealCount.Holders> files;
    private final Map<String, ReceiverLanes> lanes = new ConcurrentHashMap<>();
    private final Map<String, Set<BankSeal>> filled = new ConcurrentHashMap<>();
    private final AtomicLong sentBytes = new AtomicLong();

    /** @param mostBytes for each site */
    HoleFilling(
            Sites sites,
            Function<SiteConnection, ReceiverLanes> newLanes,
            SealCensus census,
            List<ManifestFile> wanted,
            long mostBytes) {
        this.mostBytes = mostBytes;
        this.sites = sites;
        this.newLanes = newLanes;
        this.census = census;
        // Two clients of one bank may have sealed the same file at once. A site has one of those seals, and any will
        // do.
        this.seals = Multimaps.index(census.entries(), file -> SealedNights.lineOf(file.seal()));
        this.files = wanted.stream()
                .flatMap(line ->
                        seals.get(line).stream()
                                .max(Comparator.comparingInt(
                                        file -> file.whole().size()))
                                .stream())
                .toList();
    }

    long sentBytes() {
        return sentBytes.get();
    }

    /** Damage shows only when the survey reads it. The site then reads every part, and is sent those that are bad. */
    <T> T fillAndSurvey(SiteConnection site, Runnable onProgress, Supplier<T> survey) {
        fillKnown(site, onProgress);
        try {
            return survey.get();
        } catch (StatusRuntimeException failure) {
            Status.Code code = failure.getStatus().getCode();
            if (code != Status.Code.NOT_FOUND && code != Status.Code.DATA_LOSS) {
                throw failure;
            }
        }
        fillDamaged(site, onProgress);
        return survey.get();
    }

    /** The site reads every part, and is sent those that are missing or bad. */
    void fillDamaged(SiteConnection site, Runnable onProgress) {
        fill(site, files, onProgress);
    }

    /** Only the files that the site does not list as whole. */
    void fillKnown(SiteConnection site, Runnable onProgress) {
        Set<ByteString> whole = census.wholeAt(site);
        Set<BankSeal> done = filledAt(site);
        List<SealCount.Holders> holes = files.stream()
                .filter(file -> !done.contains(file.seal())
                        && seals.get(SealedNights.lineOf(file.seal())).stream()
                                .noneMatch(any -> whole.contains(any.seal().digest())))
                .toList();
        long bytes = holes.stream()
                .mapToLong(file -> file.seal().content().getLengthBytes())
                .sum();
        if (bytes > mostBytes) {
            throw tooMuch(holes);
        }
        fill(site, holes, onProgress);
    }

    @Override
    public void close() {
        lanes.values().forEach(ReceiverLanes::close);
    }

    private void fill(SiteConnection site, List<SealCount.Holders> holes, Runnable onProgress) {
        AtomicLong allowedBytes = new AtomicLong(mostBytes);
        ExecutorService fileThreads = Sealing.pool(Trip.FILES_AT_ONCE);
        ExecutorService partThreads = Sealing.pool(Trip.LANES);
        try {
            List<Future<?>> trips = new ArrayList<>();
            for (SealCount.Holders hole : holes) {
                trips.add(fileThreads.submit(Context.current().wrap(() -> {
                    try {
                        carry(hole, site, partThreads, allowedBytes, onProgress);
                    } catch (StatusRuntimeException failure) {
                        // A site that has signed for a rival has lost nothing. It takes the file once a close lists it.
                        if (failure.getStatus().getCode() != Status.Code.INVALID_ARGUMENT
                                || !census.hasRivalAt(site, hole.seal())) {
                            throw failure;
                        }
                    }
                    filledAt(site).add(hole.seal());
                })));
            }
            // One file that no site has must not keep the others from the site.
            Optional<RuntimeException> first = Optional.empty();
            for (Future<?> trip : trips) {
                try {
                    Sites.join(trip);
                } catch (StatusRuntimeException failure) {
                    first = first.or(() -> Optional.of(failure));
                }
            }
            if (first.isPresent()) {
                throw first.get();
            }
        } finally {
            fileThreads.shutdownNow();
            partThreads.shutdownNow();
        }
    }

    /** A holder that lies or fails costs one try. The site itself comes last, in case it finds that it needs nothing. */
    private void carry(
            SealCount.Holders hole,
            SiteConnection site,
            ExecutorService partThreads,
            AtomicLong allowedBytes,
            Runnable onProgress) {
        List<String> holders = new ArrayList<>(hole.whole());
        holders.remove(site.name());
        Optional<StatusRuntimeException> first = Optional.empty();
        for (String holder : holders.isEmpty() ? List.of(site.name()) : holders) {
            Relayed frames = new Relayed(sites.get(holder), hole, allowedBytes);
            Trip trip = new Trip(site, lanesTo(site), partThreads, hole.seal(), frames, bytes -> onProgress.run());
            try {
                trip.attempt(sites.verifier());
                return;
            } catch (StatusRuntimeException failure) {
                // A failure that may pass is worth more than a liar's bytes that were refused.
                first = first.filter(earlier -> !QuorumCall.isRefusal(earlier.getStatus()))
                        .or(() -> Optional.of(failure));
            }
        }
        throw first.orElseThrow();
    }

    private Set<BankSeal> filledAt(SiteConnection site) {
        return filled.computeIfAbsent(site.name(), first -> ConcurrentHashMap.newKeySet());
    }

    private ReceiverLanes lanesTo(SiteConnection site) {
        return lanes.computeIfAbsent(site.name(), first -> newLanes.apply(site));
    }

    private static StatusRuntimeException tooMuch(List<SealCount.Holders> holes) {
        return Status.NOT_FOUND
                .withDescription("it lacks more than the " + Units.describeBytes(MAX_BYTES)
                        + " that are filled in unasked; run `quorate dataset refill SITE`, or have the banks deliver again "
                        + Untrusted.paths(
                                holes.stream().map(file -> file.seal().path()).toList()))
                .asRuntimeException();
    }

    /** The frames of one file at one holder. Each part is read in order, by one thread, some frames ahead. */
    private final class Relayed implements Trip.FrameSource {
        private record Batch(int first, List<ByteString> frames) {}

        private final SiteConnection holder;
        private final SealCount.Holders file;
        private final AtomicLong allowedBytes;
        private final Map<Integer, Batch> byPart = new ConcurrentHashMap<>();
        private volatile Optional<Receivers> receivers = Optional.empty();

        Relayed(SiteConnection holder, SealCount.Holders file, AtomicLong allowedBytes) {
            this.holder = holder;
            this.file = file;
            this.allowedBytes = allowedBytes;
        }

        @Override
        public ByteString frameOf(int part, int number) {
            Batch batch = byPart.remove(part);
            if (batch == null
                    || number < batch.first()
                    || number >= batch.first() + batch.frames().size()) {
                batch = new Batch(number, fetch(part, number));
            }
            if (number + 1 < batch.first() + batch.frames().size()) {
                byPart.put(part, batch);
            }
            int plainBytes =
                    Math.min(BankSeal.FRAME_BYTES, file.seal().lengthOfPart(part) - number * BankSeal.FRAME_BYTES);
            if (allowedBytes.addAndGet(-plainBytes) < 0) {
                throw tooMuch(List.of(file));
            }
            sentBytes.addAndGet(plainBytes);
            return batch.frames().get(number - batch.first());
        }

        private List<ByteString> fetch(int part, int first) {
            FramesWanted wanted = FramesWanted.newBuilder()
                    .setPart(SealedPart.newBuilder()
                            .setSeal(file.seal().signed())
                            .setIndex(part))
                    .setFirstFrame(first)
                    .build();
            try {
                if (receivers.isEmpty()) {
                    receivers = Optional.of(holder.banks().admitSeal(file.seal().signed()));
                }
                Frames frames = lanesTo(holder)
                        .call(
                                receivers.get(),
                                true,
                                channel -> ReceiverServiceGrpc.newBlockingStub(channel)
                                        .withDeadline(
                                                Patience.after(holder.patience().answer()))
                                        .readFrames(wanted));
                if (frames.getFramesCount() == 0) {
                    throw SiteConnection.trouble("sends nothing");
                }
                return frames.getFramesList();
            } catch (StatusRuntimeException failure) {
                throw SiteConnection.trouble(
                        "lacks " + file.seal().path() + ", and site " + holder.name() + " does not send it: "
                                + SiteFailure.of(failure.getStatus()).words());
            }
        }
    }
}
