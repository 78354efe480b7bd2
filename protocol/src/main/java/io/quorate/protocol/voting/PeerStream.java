package io.quorate.protocol.voting;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Backoff;
import io.quorate.protocol.wire.JobProgress;
import io.quorate.protocol.wire.Resend;
import io.quorate.protocol.wire.VotingMessage;
import java.util.BitSet;
import java.util.Optional;

/**
 * Notices that this site has missed something that one peer knows about one job. Either the peer's
 * stream has a gap, or the peer has settled tasks with votes that a third site withheld from this one.
 */
final class PeerStream {
    /** A claim is acted on only when it is this old, since what it tells of may still be on its way. */
    private static final long CHECK_MILLIS = 500;

    /** Ten a second for a day. A longer stream is still repaired, only without end. */
    private static final int MAX_MESSAGES = 1 << 20;

    private final JobClock clock;
    private final Tally tally;
    private final Backoff asks = new Backoff(1_000, 30_000);
    private final Backoff answers = new Backoff(250, 15_000);
    private final BitSet received = new BitSet();
    private final BitSet answerPages = new BitSet();
    private int answerSequence;
    private long incarnation;
    private JobProgress agedClaim = JobProgress.getDefaultInstance();
    private long checkAtMillis;

    PeerStream(JobClock clock, Tally tally) {
        this.clock = clock;
        this.tally = tally;
    }

    void received(VotingMessage message) {
        if (!isWithinLimit(message.getSequence()) || !isWithinLimit(message.getPage())) {
            return;
        }
        follow(message.getIncarnation());
        if (message.getPages() == 0) {
            received.set(message.getSequence());
            return;
        }
        if (message.getSequence() != answerSequence) {
            answerSequence = message.getSequence();
            answerPages.clear();
        }
        answerPages.set(message.getPage());
        if (answerPages.nextClearBit(0) == message.getPages()) {
            received.set(0, answerSequence);
            answerPages.clear();
        }
    }

    private static boolean isWithinLimit(int number) {
        return number >= 0 && number < MAX_MESSAGES;
    }

    private void follow(long newIncarnation) {
        if (newIncarnation != incarnation) {
            incarnation = newIncarnation;
            received.clear();
            answerPages.clear();
        }
    }

    /** What to ask the peer for now, if anything. */
    Optional<Resend> check(JobProgress latestClaim) {
        if (clock.millis() < checkAtMillis) {
            return Optional.empty();
        }
        checkAtMillis = clock.millis() + CHECK_MILLIS;
        JobProgress claim = agedClaim;
        agedClaim = latestClaim;
        boolean gap = claim.getIncarnation() == latestClaim.getIncarnation()
                && claim.getMessages() > (claim.getIncarnation() == incarnation ? received.nextClearBit(0) : 0);
        boolean behind = claim.getSettled() > tally.settlements()
                || (claim.getSettled() == tally.settlements() && claim.getSettledFingerprint() != tally.fingerprint());
        if (!(gap || behind) || !asks.isDue(clock.millis())) {
            return Optional.empty();
        }
        asks.startWait(clock.millis());
        return Optional.of(Resend.newBuilder()
                .setTasks(ByteString.copyFrom(tally.unagreed().toByteArray()))
                .setWithBacking(!gap)
                .build());
    }

    /** A peer that was silent has probably missed the requests too. */
    void wasSilent() {
        asks.reset();
    }

    /** An answer can be far larger than its request, so a liar that keeps asking gets few. */
    boolean mayAnswer() {
        return answers.fire(clock.millis());
    }
}
