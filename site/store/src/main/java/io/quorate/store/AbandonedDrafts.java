package io.quorate.store;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;

/** One sweep of the drafts. The store dates its files by its own clock, so their age is told by that clock too. */
final class AbandonedDrafts {
    // Far longer than any live writer leaves a draft untouched.
    private static final Duration ABANDONED_AFTER = Duration.ofDays(1);

    private final Volume volume;
    private OptionalLong storeEpochMillis = OptionalLong.empty();

    AbandonedDrafts(Volume volume) {
        this.volume = volume;
    }

    void delete() throws IOException {
        volume.forEachName(StorePaths.DRAFTS, name -> {
            String path = StorePaths.DRAFTS + "/" + name;
            try {
                if (volume.modifiedEpochMillis(path) < storeEpochMillis() - ABANDONED_AFTER.toMillis()) {
                    volume.delete(path);
                }
            } catch (FileNotFoundException justFinished) {
                // Its writer has named or discarded it.
            }
        });
    }

    private long storeEpochMillis() throws IOException {
        if (storeEpochMillis.isEmpty()) {
            storeEpochMillis = OptionalLong.of(StoreClock.epochMillis(volume));
        }
        return storeEpochMillis.getAsLong();
    }
}
