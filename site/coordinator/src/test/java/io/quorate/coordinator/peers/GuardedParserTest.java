package io.quorate.coordinator.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Reveal;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.VotingMessage;
import java.io.ByteArrayInputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class GuardedParserTest {
    private static final ByteString DIGEST = ByteString.copyFrom(new byte[32]);
    private static final Reveal REVEAL = Reveal.newBuilder()
            .setTask(90_000)
            .setResult(
                    TaskResult.newBuilder().setDigest(DIGEST).setOutputBytes(7).setPartSha256(DIGEST))
            .build();

    @Test
    void aMessageFarLargerThanAFullPageIsTaken() {
        PeerMessage message = voting(VotingMessage.newBuilder()
                .addAllReveals(Collections.nCopies(20_000, REVEAL))
                .addAllDisputed(Collections.nCopies(20_000, 90_000)));

        assertThat(parse(message.toByteArray())).contains(message);
    }

    @Test
    void aMessageThatWouldSwellInTheHeapIsRefused() {
        var emptyBatches = Collections.nCopies(PeerService.MAX_FIELDS, Signed.getDefaultInstance());
        var smallNumbers = Collections.nCopies(10 * PeerService.MAX_FIELDS, 1);

        assertThat(parse(voting(VotingMessage.newBuilder().addAllBatches(emptyBatches))
                        .toByteArray()))
                .isEmpty();
        assertThat(parse(voting(VotingMessage.newBuilder().addAllDisputed(smallNumbers))
                        .toByteArray()))
                .isEmpty();
    }

    @Test
    void aMessageLongerThanAnyThatACorrectSiteSendsIsRefused() {
        assertThat(parse(voting(VotingMessage.newBuilder().setJobId("x".repeat(9 << 20)))
                        .toByteArray()))
                .isEmpty();
    }

    @Test
    void deeplyNestedGroupsAreRefused() {
        byte[] groupStarts = new byte[1 << 20];
        Arrays.fill(groupStarts, (byte) (15 << 3 | 3));

        assertThat(parse(groupStarts)).isEmpty();
    }

    @Property(tries = 2_000)
    void noChangedByteMakesItThrow(@ForAll int position, @ForAll byte value) {
        byte[] bytes = voting(VotingMessage.newBuilder().addReveals(REVEAL).addDisputed(1))
                .toByteArray();
        bytes[Math.floorMod(position, bytes.length)] = value;

        assertThatCode(() -> parse(bytes)).doesNotThrowAnyException();
    }

    private static PeerMessage voting(VotingMessage.Builder message) {
        return PeerMessage.newBuilder().setVoting(message).build();
    }

    private static Optional<PeerMessage> parse(byte[] bytes) {
        return PeerService.PARSER.parse(new ByteArrayInputStream(bytes));
    }
}
