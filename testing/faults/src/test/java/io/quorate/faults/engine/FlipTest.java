package io.quorate.faults.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class FlipTest {

    @Property(tries = 200)
    void noTwoMachinesMakeTheSameMistake(@ForAll int salt, @ForAll @IntRange(min = 1, max = 40) int positions) {
        assertThat(IntStream.range(0, 127).mapToObj(machine -> Flip.of(machine, salt, positions)))
                .doesNotHaveDuplicates()
                .allMatch(flip -> flip.mask() > 0 && flip.mask() < 128)
                .allMatch(flip -> flip.choice() >= 0 && flip.choice() < positions);
    }
}
