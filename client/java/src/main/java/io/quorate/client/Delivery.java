package io.quorate.client;

import com.google.common.primitives.Longs;
import io.grpc.Channel;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.wire.Manifest;
import io.quorate.transport.wire.DatasetFile;
import io.quorate.transport.wire.MissingFilesRequest;
import io.quorate.transport.wire.UploadPiece;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Brings a local dataset to the sites. Each is sent only the files that it lacks, so a {@code put} that was
 * interrupted goes on where it stopped. Thread-safe.
 */
final class Delivery {
    /** One carries at most 4 MiB in a round trip, which is 52 MB/s at 80 ms. Linux's default TCP buffers allow little more. */
    private static final int MOST_CONNECTIONS = 8;

    /** A new connection costs three round trips. */
    static final long LEAST_BYTES_PER_CONNECTION = 32 << 20;

    private final Executor threads;
    private final LocalDataset local;
    private final Optional<String> jobId;
    private final DatasetWitnesses surveys;
    private final AtomicLong sentBytes = new AtomicLong();
    private final SharedCopies relayed = SharedCopies.inTemporaryFolder();
    private volatile boolean hasUploaded;

    /** @param jobId the job whose parts these files are; a site copies those that it holds from its own store */
    Delivery(LocalDataset local, Optional<String> jobId, DatasetWitnesses surveys, Executor threads) {
        this.threads = threads;
        this.local = local;
        this.jobId = jobId;
        this.surveys = surveys;
    }

    /** To all sites together. */
    long sentBytes() {
        return sentBytes.get();
    }

    /** Also if they were all empty. */
    boolean hasSentFiles() {
        return hasUploaded || sentBytes() > 0;
    }

    /** The same as {@link #to}, for a dataset that is bound. Uploaded files of its base come from the other sites. */
    DatasetWitnesses.Survey refill(Sites sites, SiteConnection site, String dataset) {
        BitSet inherited = new BitSet();
        for (int index = 0; index < local.manifest().getFilesCount(); index++) {
            inherited.set(
                    index,
                    RequestRules.isUploadRoot(local.manifest().getFiles(index).getRoot()));
        }
        if (inherited.isEmpty()) {
            return to(site);
        }
        Relay relay = new Relay(sites, site, dataset, local.manifest(), relayed, sentBytes::addAndGet);
        BitSet missing = missingAt(site);
        missing.and(inherited);
        relay.carry(missing);
        inherited.andNot(missing);
        try {
            return to(site);
        } catch (StatusRuntimeException e) {
            if (e.getStatus().getCode() != Status.Code.NOT_FOUND || inherited.isEmpty()) {
                throw e;
            }
        }
        // One of those that have the right length may have other bytes.
        relay.carry(inherited);
        return to(site);
    }

    /** Ends with the site's word on what it holds then. */
    DatasetWitnesses.Survey to(SiteConnection site) {
        BitSet missing = missingAt(site);
        missing.and(allFiles());
        send(site, sendSideBySide(site, missing));
        BitSet kept = allFiles();
        kept.andNot(missing);
        if (kept.isEmpty()) {
            return surveys.ask(site);
        }
        try {
            DatasetWitnesses.Survey survey = surveys.ask(site);
            if (survey.manifestDigest().equals(local.manifestDigest())) {
                return survey;
            }
            ManifestAtSite.read(site, survey.manifestDigest(), local.manifest().getFilesCount())
                    .ifPresent(theirs -> kept.and(new Differences(local.manifest(), theirs).positions()));
        } catch (StatusRuntimeException e) {
            // A site that cannot read some file does not say which, so it is sent them all.
            if (e.getStatus().getCode() != Status.Code.DATA_LOSS) {
                throw e;
            }
        }
        send(site, kept);
        return surveys.ask(site);
    }

    /** Whether all but f of these sites say that they have every uploaded file, and none says otherwise. */
    static boolean isStillAt(Sites sites, List<String> holders, LocalDataset local, Deadline deadline) {
        MissingFilesRequest request = MissingFilesRequest.newBuilder()
                .setManifestDigest(local.manifestDigest())
                .build();
        int needed = holders.size() - sites.federation().faults();
        try (QuorumCall<Boolean> complete = sites.quorumCall(
                holders, site -> site.files().missingFiles(request).getFiles().isEmpty())) {
            Replies<Boolean> replies = complete.gather(needed, deadline);
            return replies.answers().size() >= needed
                    && !replies.answers().containsValue(false)
                    && replies.refusals().isEmpty();
        }
    }

    private BitSet missingAt(SiteConnection site) {
        MissingFilesRequest.Builder request =
                MissingFilesRequest.newBuilder().setManifestDigest(local.manifestDigest());
        jobId.ifPresent(request::setJobId);
        return missingAt(site, request.build(), local.manifest());
    }

    /** Uploads the manifest if the site lacks it. */
    static BitSet missingAt(SiteConnection site, MissingFilesRequest request, Manifest manifest) {
        try {
            return askMissing(site, request);
        } catch (StatusRuntimeException e) {
            if (e.getStatus().getCode() != Status.Code.NOT_FOUND) {
                throw e;
            }
        }
        try (UploadStream upload = new UploadStream(site)) {
            upload.send(UploadPiece.newBuilder().setBlob(request.getManifestDigest()), manifest.toByteString());
            upload.finish();
        }
        return askMissing(site, request);
    }

    private static BitSet askMissing(SiteConnection site, MissingFilesRequest request) {
        return BitSet.valueOf(site.files().missingFiles(request).getFiles().toByteArray());
    }

    /** Those that a derived dataset has from its base are not on this machine. */
    private BitSet allFiles() {
        BitSet all = new BitSet();
        for (int index = 0; index < local.manifest().getFilesCount(); index++) {
            all.set(index, local.manifest().getFiles(index).getRoot().isEmpty());
        }
        return all;
    }

    /** Sends a large delivery on connections of its own. Returns the files that are left, as when the site has refused one. */
    private BitSet sendSideBySide(SiteConnection site, BitSet files) {
        long bytes = files.stream()
                .mapToLong(index -> local.manifest().getFiles(index).getLengthBytes())
                .sum();
        long connections = Longs.min(MOST_CONNECTIONS, files.cardinality(), bytes / LEAST_BYTES_PER_CONNECTION);
        if (connections < 2 || !local.source().lendsMany()) {
            return files;
        }
        Queue<Integer> unsent = queueOf(files);
        List<Boolean> sent = AwaitedWorkers.run(threads, connections, () -> trySendingApart(site, unsent));
        BitSet left = sent.contains(false) ? missingAt(site) : new BitSet();
        left.and(files);
        return left;
    }

    private boolean trySendingApart(SiteConnection site, Queue<Integer> unsent) {
        ManagedChannel channel = site.dial().get();
        try {
            send(site, channel, unsent);
            return true;
        } catch (StatusRuntimeException leftToTheUsualConnection) {
            return false;
        } finally {
            channel.shutdownNow();
        }
    }

    private void send(SiteConnection site, BitSet files) {
        if (!files.isEmpty()) {
            send(site, site.channel(), queueOf(files));
        }
    }

    private static Queue<Integer> queueOf(BitSet files) {
        return new ConcurrentLinkedQueue<>(files.stream().boxed().toList());
    }

    private void send(SiteConnection site, Channel channel, Queue<Integer> unsent) {
        hasUploaded = true;
        LongConsumer onSent = bytes -> {
            sentBytes.addAndGet(bytes);
            surveys.noteReceiving(site);
        };
        // A site that stops must give up a lent file, since the others may be waiting for its room.
        Duration patience =
                local.source().lendsMany() ? Client.FOREVER : site.patience().decision();
        try (UploadStream upload = new UploadStream(channel, onSent, patience)) {
            for (Integer index = unsent.poll(); index != null; index = unsent.poll()) {
                DatasetFile.Builder target = DatasetFile.newBuilder()
                        .setManifestDigest(local.manifestDigest())
                        .setFile(index);
                String path = local.manifest().getFiles(index).getPath();
                local.source()
                        .lend(path, file -> upload.send(UploadPiece.newBuilder().setDatasetFile(target), file));
            }
            upload.finish();
        }
    }
}
