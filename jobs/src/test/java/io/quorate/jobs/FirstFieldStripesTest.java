package io.quorate.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.quorate.api.Bytes;
import io.quorate.api.Job;
import io.quorate.api.Plan;
import io.quorate.api.Reducer;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FirstFieldStripesTest {
    private static final StripeKey ACCOUNT = (key, scratch) -> scratch.viewPart(key, 0, key.find((byte) '|', 0));
    private static final Reducer DISTINCT = (key, copies, context) -> context.emit(key, new Bytes());

    @Test
    @ExpectedToFail(
            value = "3 sorts before 39, but the last round places the whole key, and 3|EUR sorts after it",
            withExceptions = AssertionError.class)
    void aJobOfTwoRoundsMayBeStripedByAFirstFieldOfVaryingLength() {
        Job job = parameters -> Plan.map(() -> (line, context) -> context.emit(line, new Bytes()))
                .stripedBy(ACCOUNT)
                .reduce(Round.of(() -> DISTINCT).stripedBy(ACCOUNT))
                .reduce(Round.of(() -> DISTINCT).inPartitions(1))
                .regroupable();
        byte[] lines = IntStream.rangeClosed(1, 200)
                .mapToObj(account -> account + "|EUR\n")
                .collect(joining())
                .getBytes(UTF_8);
        List<List<Integer>> sixStripes = List.of(List.of(0, 1, 2, 3, 4, 5));

        assertThatCode(() -> new LocalRun(job, List.of(lines), 1, 1 << 20, 1 << 24, sixStripes))
                .doesNotThrowAnyException();
    }
}
