package io.quorate.protocol.register;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Authority;
import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.model.Federation;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The values that a site holds for one name, other than those of its polkas: its candidate, the
 * one that it last prevoted, and at most one from each peer.
 */
final class HeldValues {
    /** A value that could not be judged is tried again after an eighth of its age, up to this long. */
    private static final long MAX_JUDGING_GAP_MILLIS = 2_000;

    private static final class Received {
        final Value value;
        final long sinceMillis;
        Validity verdict = new Validity.Waiting("not judged yet");
        long judgeMillis;

        Received(Value value, long nowMillis) {
            this.value = value;
            sinceMillis = nowMillis;
            judgeMillis = nowMillis;
        }
    }

    private final RegisterContext site;
    private final SortedMap<String, Received> received = new TreeMap<>();
    private Optional<Value> candidate = Optional.empty();
    private Optional<Value> prevoted = Optional.empty();
    private Optional<Value> withdrawn = Optional.empty();

    /** The last displaced candidate that rests on no client's request, such as a job's result. No revocation makes it invalid. */
    private Optional<Value> fallback = Optional.empty();

    private boolean mustJudgeAnew;
    private Federation judgedUnder;

    HeldValues(RegisterContext site) {
        this.site = site;
        judgedUnder = site.verifier().federation();
    }

    /** A valid value to propose: the site's own offer, or else the first from a peer. */
    Optional<Value> candidate() {
        return candidate;
    }

    void offer(Value value) {
        fallback = candidate
                .filter(held -> Authority.requestIn(held.proposal()).isEmpty())
                .or(() -> fallback);
        candidate = Optional.of(value);
    }

    /** It was valid when it was saved, but its client may have been revoked since, so it is judged again. */
    void restoreCandidate(Value value) {
        offer(value);
        mustJudgeAnew = true;
    }

    /** The verdicts that were given so far may no longer hold. */
    void judgeAgain() {
        mustJudgeAnew = true;
    }

    /** The candidate, or else the last one. That is no longer proposed, but a site that is away may have its polka. */
    Optional<Value> lastCandidate() {
        return candidate.or(() -> withdrawn);
    }

    void notePrevoted(Value value) {
        prevoted = Optional.of(value);
    }

    void receive(String peer, Value value, long nowMillis) {
        received.put(peer, receivedAs(value.digest()).orElseGet(() -> new Received(value, nowMillis)));
    }

    void drop(String peer) {
        received.remove(peer);
    }

    /** What the peer makes this site hold without evidence. */
    int unprovenBytes(String peer) {
        Received held = received.get(peer);
        return held == null || held.verdict instanceof Validity.Valid
                ? 0
                : held.value.bytes().size();
    }

    /** Tells {@code mayKnowMore} of each peer whose value rests on a decision that this site lacks. */
    void judge(long nowMillis, Consumer<String> mayKnowMore) {
        if (mustJudgeAnew || !judgedUnder.equals(site.verifier().federation())) {
            judgeAnew(nowMillis);
        }
        received.forEach((peer, held) -> {
            if (held.verdict instanceof Validity.Valid || held.verdict instanceof Validity.Invalid) {
                return;
            }
            // Judging is dear, and a tick's time is charged to no peer, so a verdict that cannot have changed stands.
            boolean stillNeeds =
                    held.verdict instanceof Validity.Needs needs && !site.log().contains(needs.name());
            if (nowMillis >= held.judgeMillis || (held.verdict instanceof Validity.Needs && !stillNeeds)) {
                if (isCandidate(held.value.digest())) {
                    held.verdict = new Validity.Valid();
                } else if (!stillNeeds) {
                    held.verdict = site.host().judge(held.value.proposal());
                }
                held.judgeMillis = nowMillis + 1 + Math.min(MAX_JUDGING_GAP_MILLIS, (nowMillis - held.sinceMillis) / 8);
                if (held.verdict instanceof Validity.Valid && candidate.isEmpty()) {
                    candidate = Optional.of(held.value);
                } else if (held.verdict instanceof Validity.Needs) {
                    mayKnowMore.accept(peer);
                }
            }
        });
    }

    /** A client may have been admitted or revoked since the verdicts were given. */
    private void judgeAnew(long nowMillis) {
        mustJudgeAnew = false;
        judgedUnder = site.verifier().federation();
        Optional<Value> last = lastCandidate();
        withdrawn = last.filter(value -> site.host().judge(value.proposal()) instanceof Validity.Invalid);
        candidate = withdrawn.isPresent() ? fallback : last;
        received.replaceAll((peer, held) -> new Received(held.value, nowMillis));
    }

    boolean isValid(ByteString digest) {
        return isCandidate(digest)
                || receivedAs(digest)
                        .filter(held -> held.verdict instanceof Validity.Valid)
                        .isPresent();
    }

    boolean isInvalid(ByteString digest) {
        return receivedAs(digest)
                .filter(held -> held.verdict instanceof Validity.Invalid)
                .isPresent();
    }

    /** Those that outlast a restart. */
    Stream<Value> own() {
        return Stream.concat(lastCandidate().stream(), prevoted.stream());
    }

    Stream<Value> all() {
        return Stream.concat(own(), received.values().stream().map(held -> held.value));
    }

    private boolean isCandidate(ByteString digest) {
        return candidate.filter(value -> value.digest().equals(digest)).isPresent();
    }

    private Optional<Received> receivedAs(ByteString digest) {
        return received.values().stream()
                .filter(held -> held.value.digest().equals(digest))
                .findFirst();
    }
}
