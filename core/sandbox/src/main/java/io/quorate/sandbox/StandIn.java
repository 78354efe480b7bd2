package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Path;

/** What a {@link Keeper} holds in a sandbox for as long as the site holds its like. The keeper knows it by its text. */
sealed interface StandIn {
    void placeWith(Keeper keeper) throws IOException;

    /** The name has a character for each byte of the address. */
    record AbstractSocket(int type, String name) implements StandIn {
        @Override
        public void placeWith(Keeper keeper) throws IOException {
            keeper.request("decoy", this, type, name.getBytes(ISO_8859_1));
        }
    }

    record HeldLock(LockKind kind, Path file) implements StandIn {
        @Override
        public void placeWith(Keeper keeper) throws IOException {
            keeper.request("lock", this, kind, file);
        }
    }

    enum LockKind {
        SHARED,
        EXCLUSIVE,
        /** Of {@code fcntl}. Its stand-in is always shared: to open a file for writing would freeze a copy of it. */
        RECORD
    }
}
