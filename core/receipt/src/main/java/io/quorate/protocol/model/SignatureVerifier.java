package io.quorate.protocol.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.quorate.protocol.wire.Signed;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Checks signatures against a federation's keys. What is signed is the {@link Hasher} digest of
 * ("quorate signature", federation ID, signer, the payload's full protobuf type name, payload).
 *
 * @param inForce a running site admits and revokes clients; nothing else in it changes
 * @param acceptsRetired true only for a verifier from {@link #forValue}
 * @param isPermitted a payload that fails this counts as one with unknown fields
 */
public record SignatureVerifier(
        Supplier<Federation> inForce, SignatureScheme scheme, boolean acceptsRetired, Predicate<Message> isPermitted) {
    public SignatureVerifier(Supplier<Federation> inForce, SignatureScheme scheme, boolean acceptsRetired) {
        this(inForce, scheme, acceptsRetired, payload -> true);
    }

    public SignatureVerifier(Federation federation, SignatureScheme scheme) {
        this(() -> federation, scheme, false);
    }

    public Federation federation() {
        return inForce.get();
    }

    /** For the signatures on and in the value with this SHA-256, which may be older than some sites' keys, or than the epoch. */
    public SignatureVerifier forValue(ByteString valueSha256) {
        int epoch = federation().epochOf(valueSha256);
        if (epoch < federation().epoch()) {
            Federation then = federation().asOf(epoch);
            return new SignatureVerifier(() -> then, scheme, true, isPermitted);
        }
        return new SignatureVerifier(
                inForce, scheme, federation().retired().decided().contains(valueSha256), isPermitted);
    }

    /** For a site, which must believe nothing that the release before its own would reject, until the level has risen. */
    public SignatureVerifier within(Predicate<Message> level) {
        return new SignatureVerifier(inForce, scheme, acceptsRetired, level);
    }

    /** The payload, if a site signed it as a message of the prototype's type. */
    public <T extends Message> Optional<T> openFromSite(Signed signed, T prototype) {
        Optional<T> payload = open(signed, prototype, federation().siteKeys().get(signed.getSigner()));
        if (payload.isPresent() || !acceptsRetired) {
            return payload;
        }
        return federation().retired().bySite().get(signed.getSigner()).stream()
                .flatMap(key -> open(signed, prototype, key).stream())
                .findFirst();
    }

    /** The payload, if a client, whatever its role, signed it as a message of the prototype's type. */
    public <T extends Message> Optional<T> openFromClient(Signed signed, T prototype) {
        return open(signed, prototype, federation().clientKeys().get(signed.getSigner()));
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

    private <T extends Message> Optional<T> open(Signed signed, T prototype, ByteString key) {
        if (key == null
                || signed.getUnknownFields().getSerializedSize() > 0
                || !scheme.verify(
                        key, covered(signed.getSigner(), prototype, signed.getPayload()), signed.getSignature())) {
            return Optional.empty();
        }
        return Unpadded.parse(signed.getPayload(), prototype).filter(isPermitted);
    }

    private ByteString covered(String signer, Message type, ByteString payload) {
        return new Hasher("quorate signature")
                .add(federation().id())
                .add(signer)
                .add(type.getDescriptorForType().getFullName())
                .add(payload)
                .finish();
    }
}
