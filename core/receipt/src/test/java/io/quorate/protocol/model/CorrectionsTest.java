package io.quorate.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.SubmitJob;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CorrectionsTest {
    private final Corrections corrections = new Corrections();

    @Test
    void onlyACommittedJobSupersedesAndItDoesSoThroughJobsThatFailed() {
        link("b", "a");
        link("c", "b");
        assertThat(standing("a", "a")).isEqualTo(new Corrections.Standing(List.of(), List.of(), List.of("a")));
        assertThat(standing("c", "a").current()).containsExactly("a");
        assertThat(standing("a", "a", "c").supersededBy()).containsExactly("c");
        assertThat(standing("a", "a", "b", "c").supersededBy()).containsExactly("c");
        assertThat(standing("c", "a", "b", "c"))
                .isEqualTo(new Corrections.Standing(List.of("b"), List.of(), List.of("c")));
    }

    @Test
    void rivalsAreBothCurrentUntilOneJobSupersedesThem() {
        link("b", "a");
        link("c", "a");
        link("d", "b", "c");
        assertThat(standing("b", "a", "b", "c"))
                .isEqualTo(new Corrections.Standing(List.of("a"), List.of(), List.of("b", "c")));
        assertThat(standing("b", "a", "b", "c", "d").current()).containsExactly("d");
    }

    @Test
    void aFailedJobDoesNotMakeRivalsOfUnrelatedResults() {
        link("failed", "monday", "tuesday");
        assertThat(standing("monday", "monday", "tuesday").current()).containsExactly("monday");
    }

    private void link(String id, String... superseded) {
        corrections.add(SubmitJob.newBuilder()
                .setId(id)
                .addAllSupersedes(List.of(superseded))
                .build());
    }

    private Corrections.Standing standing(String id, String... committed) {
        return corrections.standingOf(id, Set.of(committed)::contains);
    }
}
