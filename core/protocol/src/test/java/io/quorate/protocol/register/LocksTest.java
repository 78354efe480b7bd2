package io.quorate.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One round can have two polkas, if a site prevoted, lost its disk unheard, and prevoted again. */
class LocksTest {
    private static final String NAME = "job/one";

    private final Network network = new Network(4, 1, 0);
    private final Locks locks = new Locks();

    @Test
    void onlyAPolkaOfALaterRoundUnlocks() {
        locks.lockOn(polka(0, "v"));
        assertThat(permits(polka(0, "v"))).isTrue();
        assertThat(permits(polka(0, "w"))).isFalse();
        assertThat(permits(polka(1, "w"))).isTrue();
    }

    @Test
    void aSiteThatIsShownTwoLocksOfOneRoundSupportsNeitherUntilALaterOne() {
        locks.lockOn(polka(0, "v"));
        locks.lockOn(polka(0, "w"));
        assertThat(permits(polka(0, "v"))).isFalse();
        assertThat(permits(polka(0, "w"))).isFalse();

        locks.lockOn(polka(1, "w"));
        assertThat(permits(polka(1, "w"))).isTrue();
    }

    private boolean permits(Locks.Backed backed) {
        return locks.permit(backed.value().digest(), Optional.of(backed.polka()));
    }

    private Locks.Backed polka(int round, String label) {
        Value value =
                Value.parse(NAME, Node.proposal(NAME, label).toByteString()).orElseThrow();
        List<Vote> prevotes = Stream.of("a", "b", "c")
                .map(site -> Vote.sign(network.signer(site), 0, Vote.Step.PREVOTE, NAME, round, value.digest(), 1))
                .toList();
        return new Locks.Backed(new Polka(prevotes), value);
    }
}
