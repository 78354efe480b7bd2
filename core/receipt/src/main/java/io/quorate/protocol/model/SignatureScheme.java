package io.quorate.protocol.model;

import com.google.protobuf.ByteString;

/** {@link Ed25519} everywhere but in the simulation, which cannot afford it. */
public interface SignatureScheme {
    ByteString sign(ByteString privateKey, ByteString message);

    /** Never throws: a malformed key or signature is just not valid. */
    boolean verify(ByteString publicKey, ByteString message, ByteString signature);
}
