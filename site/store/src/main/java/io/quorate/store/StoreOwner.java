package io.quorate.store;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.RegisterHead;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;

/**
 * Tells whose store this is. A wrong mount can put another federation's at a site's path at any moment, and its jobs may have
 * the IDs of this one's. The register's head names the federation. So does the name of an empty file, which is quicker to
 * look up, and needs no DataNode.
 */
public final class StoreOwner {
    private final Volume volume;

    StoreOwner(Volume volume) {
        this.volume = volume;
    }

    /** Throws if the store is another federation's. One without a head is nobody's yet. */
    public void require(ByteString federationId) throws IOException {
        if (isMarked(federationId)) {
            return;
        }
        Optional<ByteString> owner = new DecisionFiles(volume).readHead(false).map(RegisterHead::getFederationId);
        if (owner.isPresent() && !owner.get().equals(federationId)) {
            throw new IOException("this store belongs to another federation, and is left as it is;"
                    + " mount the site's own, or correct store.uri");
        }
    }

    /** Spares later calls of {@link #require} the reading of the head. */
    public void mark(ByteString federationId) throws IOException {
        if (!isMarked(federationId)) {
            require(federationId);
            Draft.write(volume, markOf(federationId), new byte[0]);
        }
    }

    private boolean isMarked(ByteString federationId) throws IOException {
        try {
            return volume.lengthBytes(markOf(federationId)) == 0;
        } catch (FileNotFoundException | NoSuchFileException unmarked) {
            return false;
        }
    }

    private static String markOf(ByteString federationId) {
        return StorePaths.REGISTER + "/federation-" + Digests.hex(federationId);
    }
}
