package io.quorate.coordinator.store;

import com.google.protobuf.ByteString;
import io.quorate.coordinator.store.Writeback.Known;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.wire.Surveyed;
import io.quorate.store.HashMemory;
import io.quorate.store.StoredFile;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells whether one survey has read only files that were hashed before. In any doubt it has not, which costs only a wait. */
final class EarlierHashing {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierHashing.class);

    private final StoreWorker worker;
    private final String root;
    private Known known = Known.NOT_ALL;
    private ByteString stamps = ByteString.EMPTY;

    EarlierHashing(StoreWorker worker, String root) {
        this.worker = worker;
        this.root = root;
    }

    /** To be called before the survey, which rewrites the hash memory. */
    void recall() {
        HashMemory memory = worker.store().hashMemory();
        try {
            known = worker.manifests().withRoom(maxBytes -> {
                List<StoredFile> files = worker.store().inputs().listDelivered(root, maxBytes);
                stamps = digestWithStamps(files);
                return memory.sinceBlocksWereHashed(root, files)
                        .map(age -> age.compareTo(Writeback.WAIT) >= 0 ? Known.FOR_LONG : Known.LATELY)
                        .orElse(Known.NOT_ALL);
            });
        } catch (IOException | RuntimeException failure) {
            LOG.debug("could not recall {}: {}", root, failure.toString());
        }
    }

    /** A file that was delivered again meanwhile may have kept its time, but not its stamp. */
    Known knows(Surveyed surveyed) {
        if (known == Known.NOT_ALL) {
            return known;
        }
        try {
            return worker.manifests().withRoom(maxBytes -> {
                List<StoredFile> files = worker.store().inputs().listDelivered(root, maxBytes);
                return StoredFile.digestOf(files).equals(surveyed.getListingDigest())
                                && digestWithStamps(files).equals(stamps)
                        ? known
                        : Known.NOT_ALL;
            });
        } catch (IOException | RuntimeException failure) {
            LOG.debug("could not list {} again: {}", root, failure.toString());
            return Known.NOT_ALL;
        }
    }

    private static ByteString digestWithStamps(List<StoredFile> files) {
        Hasher hasher = new Hasher("quorate stamps");
        for (StoredFile file : files) {
            hasher.add(file.path()).add(file.stamp());
        }
        return hasher.finish();
    }
}
