package io.quorate.protocol.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.quorate.protocol.wire.Signed;
import java.util.Map;
import java.util.Optional;

/**
 * Checks signatures against a federation's keys. What is signed is the {@link Hasher} digest of
 * ("quorate signature", federation ID, signer, the payload's full protobuf type name, payload).
 */
public record Notary(Federation federation, SignatureScheme scheme) {

    /** The payload, if a site signed it as a message of the prototype's type. */
    public <T extends Message> Optional<T> openFromSite(Signed signed, T prototype) {
        return open(signed, prototype, federation.siteKeys());
    }

    /** The payload, if a client signed it as a message of the prototype's type. */
    public <T extends Message> Optional<T> openFromClient(Signed signed, T prototype) {
        return open(signed, prototype, federation.clientKeys());
    }

    public Signer signer(String name, ByteString privateKey) {
        return message -> {
            ByteString payload = message.toByteString();
            return Signed.newBuilder()
                    .setSigner(name)
                    .setPayload(payload)
                    .setSignature(scheme.sign(privateKey, covered(name, message, payload)))
                    .build();
        };
    }

    private <T extends Message> Optional<T> open(Signed signed, T prototype, Map<String, ByteString> keys) {
        ByteString key = keys.get(signed.getSigner());
        if (key == null
                || signed.getUnknownFields().getSerializedSize() > 0
                || !scheme.verify(
                        key, covered(signed.getSigner(), prototype, signed.getPayload()), signed.getSignature())) {
            return Optional.empty();
        }
        return Unpadded.parse(signed.getPayload(), prototype);
    }

    private ByteString covered(String signer, Message type, ByteString payload) {
        return new Hasher("quorate signature")
                .add(federation.id())
                .add(signer)
                .add(type.getDescriptorForType().getFullName())
                .add(payload)
                .finish();
    }
}
