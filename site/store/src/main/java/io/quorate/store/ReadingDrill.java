package io.quorate.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;

import java.io.IOException;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * Reads a made-up file again and again, so that HDFS's client and this machine's DataNode are compiled before a scan needs them.
 * The file is a draft, so one that a crash leaves behind is swept up.
 */
final class ReadingDrill {
    private static final int CHUNKS = 64;

    /** 8,192 packets and 128 openings, after which the JVM's last compiler has the loops, and its first the rest. */
    private static final int READINGS = 128;

    private ReadingDrill() {}

    static void run(Volume volume, BooleanSupplier mustGiveWay) throws IOException {
        String path = StorePaths.DRAFTS + "/drill-" + UUID.randomUUID();
        byte[] chunk = new byte[CHUNK_BYTES];
        try {
            try (Volume.Sink sink = volume.create(path)) {
                for (int written = 0; written < CHUNKS; written++) {
                    sink.write(chunk);
                }
            }
            for (int reading = 0; reading < READINGS && !mustGiveWay.getAsBoolean(); reading++) {
                try (Volume.Source source = volume.openToHash(path)) {
                    for (long at = 0; at < (long) CHUNKS * CHUNK_BYTES; at += CHUNK_BYTES) {
                        var unused = source.read(at, chunk, 0, CHUNK_BYTES);
                    }
                }
            }
        } finally {
            volume.delete(path);
        }
    }
}
