package io.quorate.protocol.model;

import com.google.protobuf.ByteString;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.params.Ed25519PublicKeyParameters;

/** BouncyCastle's Ed25519, twenty times as fast as the JDK's. A private key is any 32 random bytes. */
public final class Ed25519 implements SignatureScheme {
    private static final int PURE = org.bouncycastle.math.ec.rfc8032.Ed25519.Algorithm.Ed25519;

    public static ByteString publicKeyOf(ByteString privateKey) {
        return ByteString.copyFrom(new Ed25519PrivateKeyParameters(privateKey.toByteArray())
                .generatePublicKey()
                .getEncoded());
    }

    @Override
    public ByteString sign(ByteString privateKey, ByteString message) {
        byte[] signature = new byte[Ed25519PrivateKeyParameters.SIGNATURE_SIZE];
        new Ed25519PrivateKeyParameters(privateKey.toByteArray())
                .sign(PURE, null, message.toByteArray(), 0, message.size(), signature, 0);
        return ByteString.copyFrom(signature);
    }

    @Override
    public boolean verify(ByteString publicKey, ByteString message, ByteString signature) {
        if (signature.size() != Ed25519PrivateKeyParameters.SIGNATURE_SIZE) {
            return false;
        }
        try {
            return new Ed25519PublicKeyParameters(publicKey.toByteArray())
                    .verify(PURE, null, message.toByteArray(), 0, message.size(), signature.toByteArray(), 0);
        } catch (IllegalArgumentException malformedKey) {
            return false;
        }
    }
}
