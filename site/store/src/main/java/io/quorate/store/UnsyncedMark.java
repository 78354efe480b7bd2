package io.quorate.store;

import java.io.IOException;

/**
 * An empty file that says that a DataNode was once found not to sync. Turning its setting on syncs nothing that it has
 * already, so only an operator, who has synced its machine, removes the file.
 */
public final class UnsyncedMark {
    private static final String NAME = "unsynced";
    private static final String PATH = StorePaths.REGISTER + "/" + NAME;

    private final Volume volume;

    UnsyncedMark(Volume volume) {
        this.volume = volume;
    }

    public boolean isSet() throws IOException {
        return volume.namesIn(StorePaths.REGISTER).contains(NAME);
    }

    public void set() throws IOException {
        if (!isSet()) {
            Draft.write(volume, PATH, new byte[0]);
        }
    }

    /** What an operator does about it. */
    public String remedy() {
        return "run `sync` on each DataNode's machine, and delete " + volume + "/" + PATH;
    }
}
