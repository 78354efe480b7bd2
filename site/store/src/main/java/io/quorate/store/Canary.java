package io.quorate.store;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * An empty file that gets a new name whenever the store has gained something that no decision will tell of, such as a restored
 * part. A backup that lacks the gain lacks the name too, so the file goes if that backup is restored in place. Thread-safe.
 */
public final class Canary {
    private static final String FOLDER = StorePaths.REGISTER + "/canary";

    private final Volume volume;
    private Optional<String> name = Optional.empty();
    private boolean isListed;
    private boolean wasLost;

    Canary(Volume volume) {
        this.volume = volume;
    }

    /** To be called after the gain, and before the check by which the site comes to count on it. */
    public synchronized void renew() {
        try {
            look();
            List<String> former = volume.namesIn(FOLDER);
            String next = UUID.randomUUID().toString();
            // It needs no sync, since a site checks all that it holds after a power cut.
            volume.create(FOLDER + "/" + next).close();
            name = Optional.of(next);
            for (String each : former) {
                volume.delete(FOLDER + "/" + each);
            }
        } catch (IOException cannotWrite) {
            // A store that is full or read-only must still be checked.
        }
    }

    /** Whether the file has gone since the last call. */
    public synchronized boolean takeLoss() throws IOException {
        look();
        boolean found = wasLost;
        wasLost = false;
        return found;
    }

    private void look() throws IOException {
        if (name.isPresent() && !exists(name.get())) {
            wasLost = true;
            isListed = false;
        }
        if (!isListed) {
            name = volume.namesIn(FOLDER).stream().findAny();
            isListed = true;
        }
    }

    private boolean exists(String file) throws IOException {
        try {
            return volume.lengthBytes(FOLDER + "/" + file) >= 0;
        } catch (FileNotFoundException | NoSuchFileException gone) {
            return false;
        }
    }
}
