package io.quorate.store;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.UUID;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.StreamCapabilities;

/**
 * Tries what a file system does with a file that is still being written. A store can rest on two kinds: one that syncs
 * such a file and then lists all of it, and one that shows no file until it is whole and safe, as an object store does. Any
 * other loses acknowledged files in a power cut, or makes every site bind a delivery without its end.
 */
final class OpenFileTrial {
    /** HDFS tells its NameNode the length at a block's first sync only, so it takes a second to show the lag. */
    private static final int SYNCS = 2;

    private OpenFileTrial() {}

    static void run(HadoopVolume volume) throws IOException {
        String path = StorePaths.DRAFTS + "/trial-" + UUID.randomUUID();
        try (FSDataOutputStream out = volume.createStream(path)) {
            boolean syncs = out.hasCapability(StreamCapabilities.HSYNC);
            for (int sync = 0; sync < SYNCS; sync++) {
                out.write(0);
                if (syncs) {
                    out.hsync();
                }
            }
            OptionalLong listed = listedBytes(volume, path);
            if (listed.isPresent() && !syncs) {
                throw unfit(volume, "it cannot sync a file, so a power cut could take acknowledged output");
            }
            if (listed.isPresent() && listed.getAsLong() != SYNCS) {
                throw unfit(volume, "it lists an open file without its last bytes, so a delivery could be cut short");
            }
        } finally {
            volume.delete(path);
        }
    }

    private static OptionalLong listedBytes(HadoopVolume volume, String path) throws IOException {
        try {
            return OptionalLong.of(volume.presentBytes(path));
        } catch (FileNotFoundException untilClosed) {
            return OptionalLong.empty();
        }
    }

    private static IOException unfit(HadoopVolume volume, String reason) {
        return new IOException(volume + " cannot be a store: " + reason
                + ". Set store.uri to a folder, an HDFS by hdfs:// or viewfs://, or an object store");
    }
}
