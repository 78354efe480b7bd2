package io.quorate.protocol.model;

import com.google.protobuf.ByteString;

/**
 * A password-authenticated key exchange, which sites use as a private equality test. Two parties get the same key only if
 * they began with the same password, and each exchange lets a party test one guess at the other's. {@link CPace} everywhere
 * but in the simulation, which cannot afford it.
 */
public interface KeyExchange {
    int SHARE_BYTES = 32;

    /** What a party sends. Without the secret it says nothing of the password. */
    ByteString share(ByteString secret, ByteString password);

    /** Never throws: a malformed share gives a key that its sender cannot know. */
    ByteString key(ByteString secret, ByteString peersShare);
}
