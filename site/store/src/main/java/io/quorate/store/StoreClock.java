package io.quorate.store;

import java.io.IOException;
import java.util.UUID;

/** A store dates its files by its own clock, which may be far from this machine's. */
final class StoreClock {
    private StoreClock() {}

    /** The date that the store gives a new file. That is empty, so that a full disk takes it too. */
    static long epochMillis(Volume volume) throws IOException {
        String path = StorePaths.DRAFTS + "/clock-" + UUID.randomUUID();
        volume.create(path).close();
        long epochMillis = volume.modifiedEpochMillis(path);
        volume.delete(path);
        return epochMillis;
    }
}
