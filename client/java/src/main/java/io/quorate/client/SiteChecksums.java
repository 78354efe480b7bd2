package io.quorate.client;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.ChecksumFiles;
import io.quorate.protocol.wire.ManifestFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Has the sites read files of a manifest and compute their plain SHA-256. An answer counts once f+1 sites give it. */
record SiteChecksums(Sites sites, String root, Priority priority, Deadline deadline) {
    /** Half of what a site takes in one message. */
    private static final int MAX_REQUEST_BYTES = 512 << 10;

    /** In the order of the files. */
    List<ByteString> of(List<ManifestFile> files) {
        List<ByteString> checksums = new ArrayList<>();
        requestsFor(files).forEach(request -> checksums.addAll(ofBatch(request)));
        return checksums;
    }

    /** Has one site read the bound bytes of its own copies. The call fails if any are missing or changed. */
    void verifyAt(SiteConnection site, List<ManifestFile> files) {
        // A site never answers from memory for a file that names the root.
        requestsFor(files.stream()
                        .map(file -> file.toBuilder().setRoot(root).build())
                        .toList())
                .forEach(request -> site.files().checksum(request));
    }

    private List<ChecksumFiles> requestsFor(List<ManifestFile> files) {
        int longest =
                files.stream().mapToInt(ManifestFile::getSerializedSize).max().orElse(1);
        return Lists.transform(
                Lists.partition(files, Math.min(Limits.MAX_CHECKSUMMED_FILES, MAX_REQUEST_BYTES / longest)),
                batch -> ChecksumFiles.newBuilder()
                        .setRoot(root)
                        .addAllFiles(batch)
                        .setPriority(priority.number())
                        .build());
    }

    private List<ByteString> ofBatch(ChecksumFiles request) {
        String subject = "the checksums under " + root;
        try (QuorumCall<List<ByteString>> quorumCall =
                        sites.quorumCall(site -> site.files().checksum(request).getSha256List());
                WaitReporter unused = WaitReporter.start(sites, subject, quorumCall, "still reading the files")) {
            Replies<List<ByteString>> replies =
                    quorumCall.await(so -> agreedIn(so).isPresent(), deadline);
            return agreedIn(replies)
                    .orElseThrow(() -> replies.unproven(
                            subject, sites.federation().witnesses(), sites.federation(), replies.missing()));
        }
    }

    private Optional<List<ByteString>> agreedIn(Replies<List<ByteString>> replies) {
        return Claims.sharedBy(replies.answers(), sites.federation().witnesses());
    }
}
