package io.quorate.client;

import io.grpc.Status;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.transport.wire.BoundFile;
import io.quorate.transport.wire.DownloadRequest;
import io.quorate.transport.wire.UploadPiece;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Carries files of a bound dataset from the sites that have them to one that does not. They pass through a temporary
 * folder one at a time, and are checked against the manifest here and there.
 */
final class Relay {
    /** What a link carries during the round trips for one file, so that small files count as progress too. */
    private static final long BYTES_PER_TURN = 4 << 20;

    private final Sites sites;
    private final SiteConnection target;
    private final String dataset;
    private final Manifest manifest;
    private final SharedCopies copies;
    private final LongConsumer progress;
    private final SiteSpeeds speeds = new SiteSpeeds();
    private final Set<String> passedOver = new HashSet<>();

    /** @param progress is told of the bytes that move either way */
    Relay(
            Sites sites,
            SiteConnection target,
            String dataset,
            Manifest manifest,
            SharedCopies copies,
            LongConsumer progress) {
        this.sites = sites;
        this.target = target;
        this.dataset = dataset;
        this.manifest = manifest;
        this.copies = copies;
        this.progress = progress;
        passedOver.add(target.name());
    }

    void carry(BitSet files) {
        if (files.isEmpty()) {
            return;
        }
        try (UploadStream upload = new UploadStream(target, progress)) {
            files.stream()
                    .forEach(index -> lend(
                            index, copy -> upload.send(UploadPiece.newBuilder().setBoundFile(nameOf(index)), copy)));
            upload.finish();
        }
    }

    /** The file is on the disk until {@code use} returns. Fails as a site's call does, so that the other sites still count. */
    void lend(int index, Consumer<Path> use) {
        try {
            copies.lend(
                    "file-" + index,
                    manifest.getFiles(index).getLengthBytes(),
                    copy -> fetch(index, copy),
                    use::accept);
            progress.accept(BYTES_PER_TURN);
        } catch (IOException | QuorateException failure) {
            throw Status.NOT_FOUND
                    .withDescription("lacks files which could not be fetched: " + failure.getMessage())
                    .asRuntimeException();
        }
    }

    private void fetch(int index, Path copy) throws IOException {
        ManifestFile file = manifest.getFiles(index);
        DownloadAttempt.Wanted wanted = new DownloadAttempt.Wanted(
                DownloadRequest.newBuilder().setBoundFile(nameOf(index)).build(),
                file.getDigest(),
                file.getLengthBytes(),
                () -> new FileDigest(progress));
        List<String> order = sites.federation().sites().stream()
                .sorted(Comparator.comparing(passedOver::contains))
                .toList();
        try (Download download = new Download(
                sites, speeds, wanted, copy, PlacedFiles.unshared(), passedOver::add, Download.lastTurn(sites))) {
            download.run(order, 1, "file " + Untrusted.line(file.getPath()) + " of dataset " + dataset);
        }
    }

    private BoundFile nameOf(int index) {
        return BoundFile.newBuilder().setDataset(dataset).setFile(index).build();
    }
}
