package io.quorate.transport;

import io.grpc.Status;
import io.quorate.protocol.model.Folders;
import io.quorate.transport.wire.DownloadRequest;
import io.quorate.transport.wire.EpochEndRequest;
import io.quorate.transport.wire.FolderOfJob;
import java.util.Optional;
import java.util.Set;

/** What a confined client may ask for: the chain of epochs, and requests that name one of its own folders. */
record Confinement(String client, Set<String> folders) {
    static Optional<FolderOfJob> folderIn(Object request) {
        if (request instanceof DownloadRequest download) {
            return switch (download.getSourceCase()) {
                case FOLDER_FILE -> Optional.of(download.getFolderFile());
                case FOLDER_PROOF -> Optional.of(download.getFolderProof());
                case BLOB, PART, BOUND_FILE, SOURCE_NOT_SET -> Optional.empty();
            };
        }
        return request instanceof FolderOfJob folder ? Optional.of(folder) : Optional.empty();
    }

    Status judge(Object request) {
        return request instanceof EpochEndRequest
                        || folderIn(request).filter(this::allows).isPresent()
                ? Status.OK
                : refusal();
    }

    Status refusal() {
        return Status.PERMISSION_DENIED.withDescription("not authorised: client " + client + " may only fetch "
                + String.join(", ", folders) + " of a result, with `quorate get ID DIR --only FOLDER`");
    }

    private boolean allows(FolderOfJob wanted) {
        return folders.stream().anyMatch(granted -> Folders.isWithin(wanted.getFolder(), granted));
    }
}
