package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Proposal;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Run others with {@code -Dchanges.from=1000 -Dchanges.seeds=5000}. A failure names its seed, and replays exactly. */
class ChangingRunTest {
    private static final int FROM = Integer.getInteger("changes.from", 0);
    private static final int SEEDS = Integer.getInteger("changes.seeds", 8);

    private final LongAdder epochs = new LongAdder();
    private final LongAdder callOffs = new LongAdder();
    private final LongAdder files = new LongAdder();

    @Test
    void noNameGetsTwoValuesAndNothingAcknowledgedIsLostWhileTheSitesChange() {
        Map<Long, String> failures = new ConcurrentSkipListMap<>();
        LongStream.range(FROM, (long) FROM + SEEDS).parallel().forEach(seed -> {
            try {
                ChangingRun run = new ChangingRun(seed);
                run.run();
                count(run);
            } catch (AssertionError | RuntimeException failure) {
                failures.put(seed, failure.toString());
                System.out.printf("seed %d: %s%n", seed, failure);
            }
        });

        System.out.printf("%s changes, %s called off, %s sealed files%n", epochs, callOffs, files);
        assertThat(failures).isEmpty();
        if (SEEDS > 1) {
            assertThat(epochs.sum()).isGreaterThan(SEEDS);
            assertThat(callOffs.sum()).isPositive();
            assertThat(files.sum()).isPositive();
        }
    }

    private void count(ChangingRun run) {
        World world = run.world();
        epochs.add(world.federation().epoch());
        files.add(run.acknowledgedFiles());
        for (int epoch : IntStream.rangeClosed(1, world.federation().epoch()).toArray()) {
            callOffs.add(IntStream.iterate(0, attempt -> attempt + 1)
                    .mapToObj(attempt -> world.oracle().valueOf(Names.ofAttempt(epoch, attempt)))
                    .map(value -> value.orElse(Proposal.getDefaultInstance()))
                    .takeWhile(value -> value.hasEpoch() || value.hasPutOff())
                    .filter(value -> value.hasEpoch() && !value.getEpoch().hasPlan())
                    .count());
        }
    }
}
