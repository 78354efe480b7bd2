package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.fuzzing.Choices;
import io.quorate.protocol.fuzzing.MessageEditor;
import io.quorate.protocol.simulation.Machine.Defect;
import io.quorate.protocol.wire.PeerMessage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.junit.jupiter.api.Test;

/** Whatever one site sends, the others neither crash nor hang, and the job commits the fault-free result. */
public final class PeerMessageFuzzTest {
    /** Time for the last messages to arrive, and for the result to be copied to a third site. */
    private static final long AFTERMATH_MILLIS = 5_000;

    /** Jazzer rewrites each class as it is loaded, which must not count against the first input's time. */
    public static void fuzzerInitialize() {
        fuzzerTestOneInput(new byte[0]);
    }

    public static void fuzzerTestOneInput(byte[] input) {
        Choices choices = new Choices(input);
        Scenario scenario = new Scenario();
        String liar = scenario.world.federation().sites().get(choices.below(4));
        Keys keys = scenario.world.keys();
        MessageEditor editor = new MessageEditor(choices, keys::contentOf, (old, content) -> keys.sign(liar, content));
        int[] untouched = {choices.below(256)};
        scenario.site(liar).turnByzantine().lastWord = message -> {
            if (untouched[0]-- > 0 || !choices.remain()) {
                return message;
            }
            untouched[0] = choices.below(32);
            return (PeerMessage) editor.edit(message);
        };
        // These bring out the messages that a quiet job never sends: disputes, and a catch-up.
        if (choices.below(2) == 1) {
            scenario.strikeOnce(liar.equals("a") ? "b" : "a", choices.below(Scenario.TASKS), Defect.FLIPS_BITS);
        }
        FakeJob job = scenario.submit(scenario.job("night"));
        if (choices.below(2) == 1) {
            scenario.pass(100L * choices.below(80));
            Node restarted = scenario.world.nodes().get(choices.below(4));
            restarted.crash();
            restarted.start();
        }

        scenario.awaitCommit(job);
        scenario.pass(AFTERMATH_MILLIS);
        assertThat(scenario.fewestCopies()).isPositive();
    }

    /** The inputs that testing/scripts/fuzz has kept, one on each line. */
    @Test
    void survivesItsCorpus() throws Exception {
        assertThat(Files.readAllLines(Path.of("src/test/corpus/peer-message.base64")))
                .isNotEmpty()
                .allSatisfy(line -> fuzzerTestOneInput(Base64.getDecoder().decode(line)));
    }
}
