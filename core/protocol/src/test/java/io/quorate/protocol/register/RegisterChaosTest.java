package io.quorate.protocol.register;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Run more seeds with {@code -Dregister.scale=100}. A failure names its seed, and replays exactly. */
class RegisterChaosTest {
    private static final int SCALE = Integer.getInteger("register.scale", 1);

    @ParameterizedTest(name = "n={0}, f={1}")
    @CsvSource({"1, 0, 10", "3, 0, 20", "4, 1, 300", "5, 1, 30", "6, 1, 20", "7, 2, 60"})
    void bindsEachNameOnceWhateverHappensAndBindsAllOnceHealed(int sites, int faults, int seeds) {
        runSeeds(sites, faults, seeds, Chaos::run);
    }

    @Test
    void staysSafeWhenDisksAreLostBesideALiar() {
        runSeeds(4, 1, 200, Chaos::runOverloaded);
    }

    private static void runSeeds(int sites, int faults, int seeds, Consumer<Chaos> scenario) {
        LongStream.range(0, (long) seeds * SCALE).parallel().forEach(seed -> {
            try {
                scenario.accept(new Chaos(sites, faults, seed));
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("new Chaos(%d, %d, %d): %s".formatted(sites, faults, seed, failure), failure);
            }
        });
    }
}
