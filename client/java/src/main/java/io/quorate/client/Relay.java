package io.quorate.client;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.grpc.Status;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.transport.wire.BoundFile;
import io.quorate.transport.wire.DownloadRequest;
import io.quorate.transport.wire.UploadPiece;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Carries files of a bound dataset from the sites that have them to one that does not. They pass through a temporary
 * folder one at a time, and are checked against the manifest here and there.
 *
 * @param progress is told of the bytes that move either way
 */
record Relay(Sites sites, String dataset, Manifest manifest, LongConsumer progress) {
    /** What a link carries during the round trips for one file, so that small files count as progress too. */
    private static final long BYTES_PER_TURN = 4 << 20;

    /** Fails as a site's call does, so that the other sites still count. */
    void to(Site target, BitSet files) {
        if (files.isEmpty()) {
            return;
        }
        try {
            Path folder = Files.createTempDirectory("quorate-refill");
            try (Upload upload = new Upload(target, progress)) {
                carry(target, files, folder.resolve("file"), upload);
                upload.finish();
            } finally {
                MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException | QuorateException failure) {
            throw Status.NOT_FOUND
                    .withDescription("lacks files of the base, which could not be fetched: " + failure.getMessage())
                    .asRuntimeException();
        }
    }

    private void carry(Site target, BitSet files, Path copy, Upload upload) throws IOException {
        SiteSpeeds speeds = new SiteSpeeds();
        Set<String> passedOver = new HashSet<>(Set.of(target.name()));
        for (int index : files.stream().toArray()) {
            ManifestFile file = manifest.getFiles(index);
            BoundFile name =
                    BoundFile.newBuilder().setDataset(dataset).setFile(index).build();
            Transfer.Wanted wanted = new Transfer.Wanted(
                    DownloadRequest.newBuilder().setBoundFile(name).build(),
                    file.getDigest(),
                    file.getLengthBytes(),
                    () -> new FileDigest(progress));
            List<String> order = sites.federation().sites().stream()
                    .sorted(Comparator.comparing(passedOver::contains))
                    .toList();
            try (Download download =
                    new Download(sites, speeds, wanted, copy, passedOver::add, Download.lastTurn(sites))) {
                download.run(order, 1, "file " + Untrusted.line(file.getPath()) + " of dataset " + dataset);
            }
            upload.send(UploadPiece.newBuilder().setBoundFile(name), copy);
            Files.delete(copy);
            progress.accept(BYTES_PER_TURN);
        }
    }
}
