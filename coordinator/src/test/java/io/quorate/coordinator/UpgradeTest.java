package io.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.core.Recovered;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class UpgradeTest {
    private static final Upgrade CURRENT = new Upgrade(7);

    private final SortedMap<String, ByteString> journal = new TreeMap<>();

    @Test
    void aSiteRestartsBesideItsOwnOpenJob() {
        decide("job/night", CURRENT::withVersions);
        assertThat(objection()).isEmpty();
    }

    @Test
    void aJobOfAnotherVersionMustEndFirst() {
        decide("job/night", new Upgrade(6)::withVersions);
        assertThat(objection().orElseThrow()).contains("job night began under another version");

        decide("outcome/night", new Upgrade(6)::withVersions);
        assertThat(objection()).isEmpty();
    }

    @Test
    void soMustOneOfAReleaseThatNotesNoVersionAndRanInBetween() {
        decide("job/first", CURRENT::withVersions);
        decide("outcome/first", CURRENT::withVersions);
        decide("job/second", UnaryOperator.identity());
        assertThat(objection().orElseThrow()).contains("job second");
    }

    private void decide(String name, UnaryOperator<List<Effects.JournalChange>> release) {
        release.apply(List.of(new Effects.Put(JournalKeys.DECISIONS + name, ByteString.EMPTY))).stream()
                .map(Effects.Put.class::cast)
                .forEach(put -> journal.put(put.key(), put.value()));
    }

    private Optional<String> objection() {
        return CURRENT.objectionTo(new Recovered(journal));
    }
}
