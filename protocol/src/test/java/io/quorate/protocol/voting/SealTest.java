package io.quorate.protocol.voting;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.TaskResult;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a seal gives, and the limit that the README states. Site a has computed a wrong part, and b lies. */
class SealTest {
    private static final byte[] RIGHT = "bank-07,EUR,1250000\n".getBytes(StandardCharsets.UTF_8);

    private final BoundJob job = Fixtures.job("night");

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
    void aLiarCannotSecondAnErrorThatIsNotAmongItsGuesses() {
        TaskResult wrong = resultOf(flip(flip(RIGHT, 100), 120));
        Tally tally = tallyAfterALiarTriedEachSingleBit(wrong, 1);

        assertThat(tally.agreed(0)).isEmpty();
    }

    /** This is two faulty sites. If it ever fails because the hole was closed, take the limit out of the README. */
    @Test
    void aLiarThatGuessesAnErrorCanSecondItUnlessTwoFaultsAreTolerated() {
        TaskResult wrong = resultOf(flip(RIGHT, 100));

        assertThat(tallyAfterALiarTriedEachSingleBit(wrong, 1).agreed(0)).contains(wrong);
        assertThat(tallyAfterALiarTriedEachSingleBit(wrong, 2).agreed(0)).isEmpty();
    }

    private Tally tallyAfterALiarTriedEachSingleBit(TaskResult wrong, int faults) {
        ByteString seal = job.seal("a", 0, wrong);
        TaskResult guess = IntStream.range(0, RIGHT.length * Byte.SIZE)
                .mapToObj(bit -> resultOf(flip(RIGHT, bit)))
                .filter(each -> job.seal("a", 0, each).equals(seal))
                .findFirst()
                .orElse(resultOf(RIGHT));
        Tally tally = new Tally(job, federationTolerating(faults));
        tally.add(0, new Ballot.Vote("a", seal, Optional.empty()));
        tally.add(0, new Ballot.Vote("b", job.seal("b", 0, guess), Optional.empty()));
        tally.propose("a", 0, wrong);
        return tally;
    }

    private static Federation federationTolerating(int faults) {
        ImmutableSortedMap.Builder<String, ByteString> keys = ImmutableSortedMap.naturalOrder();
        IntStream.rangeClosed(0, 3 * faults)
                .mapToObj(index -> Character.toString('a' + index))
                .forEach(site -> keys.put(site, Fixtures.digest(site)));
        return new Federation(Fixtures.digest("federation"), faults, keys.buildOrThrow(), ImmutableSortedMap.of());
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
