package io.quorate.transport;

import com.google.common.base.Splitter;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Hasher;

/** Digests for people to read to each other. They are whole, since whoever made the thing may be the liar. */
final class Fingerprints {
    private Fingerprints() {}

    static String of(Hasher hasher) {
        return String.join("-", Splitter.fixedLength(8).split(Digests.hex(hasher.finish())));
    }
}
