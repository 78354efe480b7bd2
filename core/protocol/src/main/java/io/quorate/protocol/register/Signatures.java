package io.quorate.protocol.register;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.Signed;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** What each site last signed of one kind of statement, for as long as it keeps repeating that. */
final class Signatures {
    private static final long REPEAT_MILLIS = 500;
    private static final long LIFE_MILLIS = 10_000;

    /** A plan holds one certificate. */
    private static final int MAX_BYTES = 16 << 10;

    private static final class Held {
        final Signed signed;
        long heardMillis;
        Optional<Boolean> isGenuine = Optional.empty();

        Held(Signed signed) {
            this.signed = signed;
        }
    }

    private final RegisterContext site;
    private final SortedMap<String, Held> bySite = new TreeMap<>();
    private long dueMillis = Long.MIN_VALUE;

    Signatures(RegisterContext site) {
        this.site = site;
    }

    /** The signature is checked only once it is needed. */
    void take(String peer, Signed signed, long nowMillis) {
        if (signed.getSigner().equals(peer) && signed.getSerializedSize() <= MAX_BYTES) {
            bySite.compute(peer, (unused, held) -> held != null && held.signed.equals(signed) ? held : new Held(signed))
                    .heardMillis = nowMillis;
        }
    }

    /** Signs the statement, and sends it if it is new or due. */
    void repeat(Message statement, Function<Signed, RegisterMessage.Builder> envelope, long nowMillis) {
        Held own = bySite.get(site.self());
        boolean isNew = own == null || !own.signed.getPayload().equals(statement.toByteString());
        if (isNew || nowMillis >= dueMillis) {
            Signed signed = isNew ? site.context().signer().sign(statement) : own.signed;
            take(site.self(), signed, nowMillis);
            RegisterMessage.Builder message = envelope.apply(signed);
            site.context().peers().forEach(peer -> site.links().send(peer, message));
            dueMillis = nowMillis + REPEAT_MILLIS;
        }
    }

    Optional<List<Signed>> quorumFor(Message statement, long nowMillis) {
        List<Signed> quorum = signersOf(statement, nowMillis).stream()
                .limit(site.federation().quorum())
                .map(signer -> bySite.get(signer).signed)
                .toList();
        return Optional.of(quorum).filter(it -> it.size() == site.federation().quorum());
    }

    /** In order of name. */
    List<String> signersOf(Message statement, long nowMillis) {
        ByteString payload = statement.toByteString();
        return bySite.values().stream()
                .filter(held -> nowMillis - held.heardMillis < LIFE_MILLIS
                        && held.signed.getPayload().equals(payload)
                        && isGenuine(held, statement))
                .map(held -> held.signed.getSigner())
                .toList();
    }

    private boolean isGenuine(Held held, Message statement) {
        held.isGenuine = held.isGenuine.or(() -> Optional.of(site.verifier()
                .openFromSite(held.signed, statement.getDefaultInstanceForType())
                .isPresent()));
        return held.isGenuine.orElseThrow();
    }
}
