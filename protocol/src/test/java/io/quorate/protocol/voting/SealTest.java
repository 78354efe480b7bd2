package io.quorate.protocol.voting;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.voting.Pledger.Support;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.Pledge;
import io.quorate.protocol.wire.Resend;
import io.quorate.protocol.wire.TaskResult;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a seal and a pledge give. Site a has computed a part, perhaps a wrong one, and b may lie. */
class SealTest {
    private static final byte[] RIGHT = "bank-07,EUR,1250000\n".getBytes(StandardCharsets.UTF_8);

    private final BoundJob job = Fixtures.job("night");
    private final Context context = Fixtures.context("a");
    private final Tally tally = new Tally(job, Fixtures.FEDERATION);
    private final Pledger pledger = pledgerAtA();

    @Test
    void aSealServesNoOtherSiteJobTaskOrResult() {
        TaskResult result = resultOf(RIGHT);
        List<TaskResult.Builder> others = List.of(
                result.toBuilder().setDigest(Fixtures.digest("other")),
                result.toBuilder().setOutputBytes(1),
                result.toBuilder().setPartSha256(Fixtures.digest("other")),
                result.toBuilder().setFailure(FailureKind.FAILURE_KIND_EXCEPTION),
                result.toBuilder().setCountersChecksum(0));

        assertThat(others)
                .as("one for each field")
                .hasSameSizeAs(TaskResult.getDescriptor().getFields());
        assertThat(others).map(other -> job.seal("a", 0, other.build())).doesNotContain(job.seal("a", 0, result));
        assertThat(List.of(
                        job.seal("a", 0, result),
                        job.seal("b", 0, result),
                        job.seal("a", 1, result),
                        Fixtures.job("other").seal("a", 0, result)))
                .doesNotHaveDuplicates();
    }

    @Test
    void aPledgeConfirmsNoGuessUntilItIsOpened() {
        TaskResult wrong = resultOf(flip(RIGHT, 100));
        pledger.pledge(0, wrong);
        assertThat(pledger.open(0, wrong, false)).isFalse();
        assertThat(sentTo("b")).singleElement().extracting(Pledge::getNonce).isEqualTo(ByteString.EMPTY);
        assertThat(tryEachSingleBit(sentTo("b").get(0))).isEmpty();

        pledgeOfB(resultOf(RIGHT));
        pledger.open(0, wrong, false);
        assertThat(tryEachSingleBit(sentTo("b").get(0))).contains(wrong);
        assertThat(tryEachSingleBit(sentTo("c").get(0))).isEmpty();
    }

    @Test
    void aLiarThatGuessesAnErrorCannotSecondIt() {
        TaskResult wrong = resultOf(flip(RIGHT, 100));
        pledger.pledge(0, wrong);
        pledgeOfB(resultOf(RIGHT));
        pledger.open(0, wrong, false);

        TaskResult guess = tryEachSingleBit(sentTo("b").get(0)).orElseThrow();
        pledgeOfB(guess);
        tally.add(0, new Ballot.Vote("b", job.seal("b", 0, guess), Optional.empty()));
        tally.propose("b", 0, guess);

        assertThat(pledger.open(0, wrong, false)).isFalse();
        assertThat(pledger.supportFor(0, wrong)).isEqualTo(Support.INFORMED);
        assertThat(tally.agreed(0)).isEmpty();
    }

    @Test
    void aPledgeThatWasMadeBeforeTheOpeningSupportsTheResult() {
        TaskResult right = resultOf(RIGHT);
        pledger.pledge(0, right);
        pledgeOfB(right);
        pledger.open(0, right, false);

        assertThat(pledger.supportFor(0, right)).isEqualTo(Support.BLIND);
    }

    @Test
    void aNonceServesNoOtherResult() {
        for (TaskResult result : List.of(resultOf(RIGHT), resultOf(flip(RIGHT, 100)))) {
            pledger.pledge(0, result);
            pledgeOfB(result);
            pledger.open(0, result, false);
        }

        assertThat(sentTo("b")).map(Pledge::getNonce).hasSize(2).doesNotHaveDuplicates();
    }

    private Pledger pledgerAtA() {
        Exposure exposure = new Exposure(context.outbox(), new Recovered(new TreeMap<>()));
        VoteLog log = new VoteLog(context.outbox(), job.id());
        Announcer announcer = new Announcer(context, job, new JobClock(Timing.DEFAULT, 0, 0), tallies(), log);
        return new Pledger(context, job, tally, exposure, new SharedScans(job.stripes()), announcer, log);
    }

    private Tallies tallies() {
        return new Tallies(job.stripes(), List.of(tally));
    }

    private void pledgeOfB(TaskResult result) {
        ByteString nonce = Fixtures.digest("nonce").substring(0, Digests.PLEDGE_BYTES);
        tally.addPledge(0, new Pledges.Entry("b", Digests.pledge(nonce, job.seal("b", 0, result)), nonce));
    }

    /** All that the peer can get by asking. */
    private List<Pledge> sentTo(String peer) {
        Resend request = Resend.newBuilder()
                .setTasks(ByteString.copyFrom(tally.unagreed().toByteArray()))
                .build();
        return new Resender(context, job, tallies())
                .answer(peer, request, task -> false, List.of())
                .get(0)
                .getPledgesList();
    }

    private Optional<TaskResult> tryEachSingleBit(Pledge pledge) {
        return IntStream.range(0, RIGHT.length * Byte.SIZE)
                .mapToObj(bit -> resultOf(flip(RIGHT, bit)))
                .filter(each -> Digests.pledge(pledge.getNonce(), job.seal("a", 0, each))
                        .equals(pledge.getDigest()))
                .findFirst();
    }

    private static TaskResult resultOf(byte[] part) {
        ByteString digest = Digests.sha256(ByteString.copyFrom(part));
        return TaskResult.newBuilder()
                .setDigest(digest)
                .setOutputBytes(part.length)
                .setPartSha256(digest)
                .build();
    }

    private static byte[] flip(byte[] part, int bit) {
        byte[] flipped = part.clone();
        flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        return flipped;
    }
}
