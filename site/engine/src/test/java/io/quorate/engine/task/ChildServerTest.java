package io.quorate.engine.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.DiskError;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MapBasis;
import io.quorate.engine.model.SegmentTable;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.DamagedInput;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.Trouble;
import io.quorate.store.ChunksRead;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A job's code can write any outcome to its JVM's pipe. One that the planner does not expect would halt the engine. */
class ChildServerTest {
    private static final JobHandle JOB = new JobHandle(
            1, "job", Specification.newBuilder().setMaps(2).addPartitions(1).build(), "in");
    private static final TaskSpec MAP = new TaskSpec(JOB, List.of(0), 1, List.of(), "m1", false, 1 << 20, 1);
    private static final Attempt RESULT =
            MAP.attempt().setResult(TaskResult.getDefaultInstance()).build();
    private static final Attempt FAILURE = MAP.failure(FailureKind.FAILURE_KIND_EXCEPTION, "", "");

    static Stream<AttemptOutcome> misfits() {
        return Stream.of(
                new AttemptOutcome.Failed(FAILURE.toBuilder().setTask(-1).build()),
                new AttemptOutcome.Killed(FAILURE.toBuilder().setTask(0).build()),
                new AttemptOutcome.Failed(RESULT),
                new AttemptOutcome.Failed(MAP.trouble(AttemptOutcome.Failed.NO_SANDBOX)),
                new AttemptOutcome.DamagedSegment(0, "a map reads none"),
                computed(List.of(), MapBasis.NONE),
                computed(List.of(RESULT, RESULT), MapBasis.NONE),
                computed(List.of(RESULT.toBuilder().setTask(0).build()), MapBasis.NONE),
                computed(List.of(RESULT), null),
                computed(
                        List.of(RESULT),
                        new MapBasis(true, Collections.nCopies(1_000, ByteString.EMPTY), new ChunksRead())),
                computed(List.of(RESULT), new MapBasis(true, Collections.singletonList(null), new ChunksRead())));
    }

    @ParameterizedTest
    @MethodSource("misfits")
    void anOutcomeThatDoesNotFitItsTaskIsNotPassedOn(AttemptOutcome outcome) {
        assertThatIOException().isThrownBy(() -> serve(outcome)).withMessageContaining("does not fit");
    }

    /** A forged list of the JDK's can show one element to a check, and another to the planner. */
    @Test
    void theListsThatArePassedOnAreTheExecutorsOwn() throws IOException {
        AttemptOutcome.Computed passed = (AttemptOutcome.Computed) serve(
                computed(Arrays.asList(RESULT), new MapBasis(true, Arrays.asList(ByteString.EMPTY), new ChunksRead())));

        assertThat(passed.attempts()).containsExactly(RESULT).doesNotHaveSameClassAs(Arrays.asList(1, 2));
        assertThat(passed.basis().stripeStarts()).hasSize(1).doesNotHaveSameClassAs(Arrays.asList(1, 2));
    }

    @Test
    void theSumsOfTheInputAreNeverTheChilds() throws IOException {
        AttemptOutcome passed = serve(computed(List.of(RESULT), new MapBasis(true, List.of(), null)));

        assertThat(((AttemptOutcome.Computed) passed).attempts()).containsExactly(RESULT);
        assertThat(((AttemptOutcome.Computed) passed).basis().chunks()).matches(sums -> sums != null && sums.isEmpty());
    }

    @Test
    void ofAChildsTroubleOnlyTheWordsArePassedOn() throws IOException {
        for (DiskError error : DiskError.values()) {
            Trouble.Builder claim = Trouble.newBuilder()
                    .setDescription(error.text())
                    .setMachineAtFault(true)
                    .setDamagedInput(DamagedInput.getDefaultInstance());

            assertThat(serve(new AttemptOutcome.Failed(MAP.trouble(claim))))
                    .isEqualTo(new AttemptOutcome.Failed(MAP.trouble(error.text())));
        }
    }

    private static AttemptOutcome computed(List<Attempt> attempts, MapBasis basis) {
        return new AttemptOutcome.Computed(attempts, new SegmentTable(new TreeMap<>()), basis);
    }

    private static AttemptOutcome serve(AttemptOutcome outcome) throws IOException {
        ByteArrayOutputStream written = new ByteArrayOutputStream();
        new ChildPipe(InputStream.nullInputStream(), written).send(outcome);
        ChildPipe pipe =
                new ChildPipe(new ByteArrayInputStream(written.toByteArray()), OutputStream.nullOutputStream());
        return new ChildServer(pipe, MAP, null, null, new Progress()).serve(() -> null, piece -> {});
    }
}
