package io.quorate.protocol.simulation;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.quorate.protocol.evidence.EpochEnd;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.SignatureScheme;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Signed;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The federation's keys, and a record of everything that was ever signed with them. */
final class Keys {
    static final String CLIENT = "client";

    /** A signature is the key and then the message: as long as Ed25519's, and no simulated liar forges it. */
    private static final class PlainScheme implements SignatureScheme {
        @Override
        public ByteString sign(ByteString privateKey, ByteString message) {
            return privateKey.concat(message);
        }

        @Override
        public boolean verify(ByteString publicKey, ByteString message, ByteString signature) {
            return signature.equals(publicKey.concat(message));
        }
    }

    private SignatureVerifier verifier;
    private final Map<Signed, Message> signed = new HashMap<>();

    Keys(int sites, int faults) {
        ImmutableSortedMap.Builder<String, ByteString> siteKeys = ImmutableSortedMap.naturalOrder();
        for (int index = 0; index < sites; index++) {
            String site = Character.toString('a' + index);
            siteKeys.put(site, keyOf(site));
        }
        verifier = new SignatureVerifier(
                new Federation(
                        keyOf("federation"), faults, siteKeys.build(), ImmutableSortedMap.of(CLIENT, keyOf(CLIENT))),
                new PlainScheme());
    }

    /** Of the latest epoch. */
    SignatureVerifier verifier() {
        return verifier;
    }

    SignatureVerifier verifierOf(int epoch) {
        return new SignatureVerifier(verifier.federation().asOf(epoch), verifier.scheme());
    }

    void follow(EpochEnd end) {
        verifier = new SignatureVerifier(end.follow(verifier).orElseThrow(), verifier.scheme());
    }

    Signed sign(String signer, Message message) {
        Signed result = verifier.signer(signer, keyOf(signer)).sign(message);
        signed.put(result, message);
        return result;
    }

    /** What its signer really signed. The oracle relies on this, and so not on the code that it judges. */
    Optional<Message> contentOf(Signed candidate) {
        return Optional.ofNullable(signed.get(candidate));
    }

    <T extends Message> Optional<T> contentOf(Signed candidate, Class<T> type) {
        return contentOf(candidate).filter(type::isInstance).map(type::cast);
    }

    static ByteString keyOf(String name) {
        return new Hasher("simulated key").add(name).finish();
    }
}
