package io.quorate.engine;

import static io.quorate.engine.Night.lines;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three executors copy their partitions early, as they would on three hosts. Every job checks its result. */
class EarlyCopiesClusterTest {
    private static StandaloneCluster cluster;
    private static Rig rig;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new StandaloneCluster(folder.resolve("spark"));
        cluster.start(1, "a1", "a2", "a3");
        rig = cluster.startEngine(folder, "spark.quorate.copiesEarly=always");
        rig.awaitMachines("a1", "a2", "a3");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
        rig.close();
    }

    /** What the executors' logs say that the job's reduces took from early copies, once one has. */
    private static long copiedBytes(Night.Run job) throws Exception {
        Pattern line = Pattern.compile("reduces of job " + job.id + " took (\\d+) bytes from early copies");
        List<Long> bytes = new ArrayList<>();
        Rig.eventually(() -> {
            for (Path log : rig.files("stderr")) {
                line.matcher(Files.readString(log))
                        .results()
                        .forEach(found -> bytes.add(Long.parseLong(found.group(1))));
            }
            return !bytes.isEmpty();
        });
        return bytes.stream().mapToLong(Long::longValue).sum();
    }

    private static Night preparedAndCopied(String name) throws Exception {
        Night night = new Night(rig, name).deliver("b", lines("b", 50_000));
        night.program.setPartitions(0, 6);
        night.prepare();
        Rig.eventually(() -> copiedBytes(night.run().end(false)) > 0);
        return night;
    }

    @Test
    void aJobReadsCopiesOfOnlyThoseMapsThatItHasAndUnderItsOwnNumbers() throws Exception {
        Night night = preparedAndCopied("changing").deliver("c", lines("c", 20_000));
        night.prepare();
        night.deliver("a", lines("a", 10_000));
        assertThat(copiedBytes(night.run().end(false))).isPositive();

        night.deliver("b", lines("B", 40_000));
        night.run().end(false);
    }

    @Test
    void aMapThatRunsAgainAndAnExecutorThatDiesLeaveTheResultRight() throws Exception {
        Night night = preparedAndCopied("faulty");
        Night.Run job = night.open(opening -> {}).finish().ask(List.of(0, 1, 2), true);
        job.ask(
                        job.tasksOf(0)
                                .subList(
                                        job.numbers.layout().maps(),
                                        job.tasksOf(0).size()),
                        true)
                .finish()
                .end(false);
        assertThat(copiedBytes(job)).isPositive();

        cluster.executorOf("a1").destroyForcibly();
        night.run().end(false);
        rig.awaitMachines("a1", "a2", "a3");
    }
}
