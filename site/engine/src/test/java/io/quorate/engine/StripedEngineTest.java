package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.Parameter;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The contract of engine.proto holds within each stripe. The jobs have three stripes of four maps. */
class StripedEngineTest {
    static final List<String> FILES = TestJob.ordinaryFiles(7);
    private static final int MAPS = 4;

    private static Rig rig;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        rig = new Rig(folder, List.of("-Xmx512m"), "cores=2", "machine=a1", "rehearsal.scenes=0").start();
        rig.awaitMachines("a1");
    }

    @AfterAll
    static void stop() throws IOException {
        rig.close();
    }

    static TestJob striped(Rig rig, String id, List<String> files) throws IOException {
        Specification.Builder extras = Specification.newBuilder()
                .setStripes(3)
                .setSplitsPerMap(2)
                .addParameters(Parameter.newBuilder().setName("striped"));
        return new TestJob(rig, id, 2, files, extras);
    }

    static List<Integer> tasksOf(TestJob job, int... stripes) {
        return IntStream.of(stripes)
                .flatMap(stripe -> job.all().stream().mapToInt(task -> stripe * job.layout.tasks() + task))
                .boxed()
                .toList();
    }

    private static List<TaskResult> resultsOf(TestJob job, List<Integer> tasks) {
        return tasks.stream().map(task -> job.latest.get(task).getResult()).toList();
    }

    static void assertRight(Rig rig, TestJob job) throws IOException {
        StringBuilder joined = new StringBuilder();
        for (int stripe = 0; stripe < 3; stripe++) {
            List<Integer> tasks = tasksOf(job, stripe);
            for (int round = 1; round <= 2; round++) {
                List<Integer> before = tasks.subList(job.layout.first(round - 1), job.layout.end(round - 1));
                ByteString lineage = Digests.lineage(resultsOf(job, before).stream()
                        .map(TaskResult::getDigest)
                        .toList());
                assertThat(tasks.subList(job.layout.first(round), job.layout.end(round)))
                        .allMatch(task -> job.latest.get(task).getConsumed().equals(lineage));
            }
            String part = job.part(tasks.get(tasks.size() - 1));
            assertThat(part).isNotEmpty();
            joined.append(part);
        }
        TestJob whole = new TestJob(rig, job.id + "-whole", 2, job.files);
        whole.run(whole.all());
        assertThat(joined.toString()).isEqualTo(whole.result());
    }

    @Test
    void givesEachStripeTheSameResultsWhicheverShareAScan() throws Exception {
        TestJob together = striped(rig, "together", FILES);
        List<Integer> all = tasksOf(together, 0, 1, 2);
        together.run(all);
        assertThat(together.computed()).containsExactlyInAnyOrderElementsOf(all);

        TestJob apart = striped(rig, "apart", FILES);
        apart.run(tasksOf(apart, 0, 2));
        assertThat(apart.computed()).containsExactlyInAnyOrderElementsOf(tasksOf(apart, 0, 2));
        apart.run(tasksOf(apart, 1));

        assertThat(resultsOf(apart, all)).isEqualTo(resultsOf(together, all));
        assertRight(rig, together);
    }

    @Test
    void computesATieBreakForItsStripeOnlyAndStillSharesTheScanOfATakeover() throws Exception {
        TestJob job = striped(rig, "tie", FILES);
        int second = job.layout.tasks();
        job.run(List.of(0, second + 1));
        assertThat(job.computed()).containsExactlyInAnyOrder(0, second + 1);

        List<Integer> rest = new ArrayList<>(tasksOf(job, 0, 1, 2));
        rest.removeAll(List.of(0, second + 1));
        job.run(rest);
        rig.forgetEvents();
        job.ask(List.of(2), true);
        job.await(List.of(2, second + 2, 2 * second + 2));

        assertRight(rig, job);
    }

    @Test
    void finishesAStripeWhoseCompanyIsNeverAskedToReduce() throws Exception {
        TestJob job = striped(rig, "half", FILES);
        List<Integer> tasks = new ArrayList<>(tasksOf(job, 0).subList(0, MAPS));
        tasks.addAll(tasksOf(job, 1));
        job.run(tasks);

        assertThat(job.computed()).containsExactlyInAnyOrderElementsOf(tasks);
    }

    @Test
    void mendsADamagedSegmentForEveryStripeOfItsScan() throws Exception {
        TestJob job = striped(rig, "damaged", FILES);
        job.arm(1, "SEGMENT");
        job.run(tasksOf(job, 0, 1, 2));

        assertThat(rig.events.stream()
                        .filter(EngineEvent::hasMended)
                        .map(event -> event.getMended().getTask()))
                .contains(1, job.layout.tasks() + 1, 2 * job.layout.tasks() + 1);
        assertRight(rig, job);
    }

    @Test
    void reportsAFailureOnlyForTheStripeThatCausesIt() throws Exception {
        List<String> files = new ArrayList<>(FILES);
        files.set(0, files.get(0) + "!misplace\n");
        TestJob shared = striped(rig, "failing", files);
        shared.ask(tasksOf(shared, 0, 1, 2), false);
        shared.await(tasksOf(shared, 1, 2));
        if (!shared.latest.containsKey(0)) {
            shared.await(List.of(0));
        }
        TestJob alone = striped(rig, "failing-alone", files);
        Attempt failure = alone.run(0, false);
        alone.run(tasksOf(alone, 2));

        assertThat(failure.getResult().getFailure()).isEqualTo(FailureKind.FAILURE_KIND_EXCEPTION);
        assertThat(shared.latest.get(0).getResult()).isEqualTo(failure.getResult());
        assertThat(resultsOf(shared, tasksOf(shared, 2))).isEqualTo(resultsOf(alone, tasksOf(alone, 2)));
        assertThat(resultsOf(shared, tasksOf(shared, 1)))
                .allMatch(result -> result.getFailure() == FailureKind.FAILURE_KIND_NONE);
    }
}
