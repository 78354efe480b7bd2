package io.quorate.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import io.grpc.Status;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.wire.ChecksumFiles;
import io.quorate.protocol.wire.Checksummed;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.ManifestFile;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Has the engine compute files' plain SHA-256 for a client. Thread-safe. */
final class FileChecksums {
    /** Each command has a thread in the engine until it is answered, also after its client has hung up. */
    private static final int MAX_COMMANDS = 8;

    private final SiteFiles.Host host;
    private final DatasetHashing surveys;
    private final Semaphore places = new Semaphore(MAX_COMMANDS);
    private final SecureRandom requests = new SecureRandom();

    FileChecksums(SiteFiles.Host host, DatasetHashing surveys) {
        this.surveys = surveys;
        this.host = host;
    }

    /** A refill names the root in each file, and takes the answer for a sound copy. So that must outlast a power cut. */
    CompletableFuture<Checksummed> answerClient(ChecksumFiles request) throws IOException {
        String root = DatasetHashing.checkRoot(request.getRoot());
        List<ManifestFile> refilled = request.getFilesList().stream()
                .filter(file -> file.getRoot().equals(root))
                .toList();
        surveys.requireClosed(root, refilled);
        return refilled.isEmpty() ? answer(request) : surveys.ifDurable(root, answer(request));
    }

    CompletableFuture<Checksummed> answer(ChecksumFiles request) {
        DatasetHashing.checkRoot(request.getRoot());
        checkArgument(
                request.getFilesCount() <= Limits.MAX_CHECKSUMMED_FILES,
                "at most %s files can be checksummed in one call",
                Limits.MAX_CHECKSUMMED_FILES);
        if (!places.tryAcquire()) {
            throw Status.UNAVAILABLE
                    .withDescription("this site is still computing " + MAX_COMMANDS + " earlier lists of checksums")
                    .asRuntimeException();
        }
        long id = requests.nextLong();
        EngineCommand command = EngineCommand.newBuilder()
                .setChecksum(request.toBuilder().setRequest(id))
                .build();
        return host.ask(id, command)
                .whenComplete((event, failure) -> places.release())
                .thenApply(event -> {
                    if (!event.getChecksummed().getError().isEmpty()) {
                        throw Statuses.notFound(event.getChecksummed().getError());
                    }
                    return event.getChecksummed();
                });
    }
}
