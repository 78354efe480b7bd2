package io.quorate.protocol.register;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Run more seeds with {@code -Dregister.scale=100}. A failure names its seed, and replays exactly. */
class HandoverChaosTest {
    private static final int SCALE = Integer.getInteger("register.scale", 1);

    @ParameterizedTest(name = "n={0}, f={1}: {2}")
    @CsvSource({
        "1, 0, +b -a, 5",
        "4, 1, +e, 40",
        "4, 1, -d+e, 60",
        "5, 1, -a, 20",
        "4, 1, -a+e -b+f -c+g -d+h, 15",
        "7, 2, -a+h, 10",
        "4, 1, +e +f +g2 -a1 -b -c -d+h, 4"
    })
    void everyNameKeepsItsValueWhateverHappensAndEveryChangeComesAboutOnceHealed(
            int sites, int faults, String changes, int seeds) {
        runSeeds(sites, faults, changes, seeds, HandoverChaos::run);
    }

    @ParameterizedTest(name = "n={0}, f={1}: {2}")
    @CsvSource({"4, 1, +e, 60", "4, 1, -d+e, 150", "5, 1, -a, 30"})
    void staysSafeWhenDisksAreLostBesideALiar(int sites, int faults, String changes, int seeds) {
        runSeeds(sites, faults, changes, seeds, HandoverChaos::runOverloaded);
    }

    /** A third as many again have operators who withdraw their approvals. */
    private static void runSeeds(int sites, int faults, String changes, int seeds, Consumer<HandoverChaos> scenario) {
        long steady = (long) seeds * SCALE;
        LongStream.range(0, steady + steady / 3).parallel().forEach(seed -> {
            try {
                scenario.accept(new HandoverChaos(
                        sites, faults, Plans.parse(changes, faults, Network::keyOf), seed, seed >= steady));
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed %d: %s".formatted(seed, failure), failure);
            }
        });
    }
}
