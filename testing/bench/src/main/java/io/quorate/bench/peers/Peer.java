package io.quorate.bench.peers;

import java.nio.file.Path;

/** A runtime that Quorate is compared with. It uses every core that its process has, and does not vote. */
interface Peer {
    void run(PeerJob job, Path input, Path output) throws Exception;

    /** Frees what the last job left behind. It is not timed. */
    default void tidy() throws Exception {}
}
