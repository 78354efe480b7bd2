package io.quorate.engine;

import static io.quorate.engine.Night.lines;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.Kept;
import io.quorate.protocol.wire.KeptOutputs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kept outputs go with their disks, and stay within their limit. A machine keeps 1 MiB here. */
class KeptMapsClusterTest {
    private static StandaloneCluster cluster;
    private static Rig rig;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new StandaloneCluster(folder.resolve("spark"));
        cluster.start(1, "a1", "a2");
        rig = cluster.startEngine(folder, "keep.mib=1", Rig.ON_DISK);
        rig.awaitMachines("a1", "a2");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
        rig.close();
    }

    private static void replaceTheExecutorOf(String machine) {
        cluster.executorOf(machine).destroyForcibly();
        rig.awaitMachines(machine.equals("a1") ? "a2" : "a1");
        rig.awaitMachines("a1", "a2");
    }

    @Test
    void aNewExecutorFindsItsPredecessorsPreparedOutputs() throws Exception {
        Night night = new Night(rig, "found").deliver("b", lines("b", 25_000));
        List<Path> earlier = rig.files(".kept");
        night.prepare();
        Rig.eventually(() -> rig.files(".kept").stream()
                        .filter(file -> !earlier.contains(file))
                        .count()
                == 8);

        replaceTheExecutorOf("a1");

        Night.Run job = night.run().end(false);
        assertThat(job.reused()).hasSize(8);
        assertThat(mapsOf(job, "a1")).isNotEmpty();
    }

    private static List<Integer> mapsOf(Night.Run job, String machine) {
        return job.reused().stream()
                .filter(map -> job.latest.get(map).getMachine().equals(machine))
                .toList();
    }

    @Test
    void computesOnlyTheMapsThatWentWithAnExecutorBeforeOrAfterAJobTookThem() throws Exception {
        Night night = new Night(rig, "lost").deliver("b", lines("b", 25_000));
        night.prepare();
        List<Integer> maps = IntStream.range(0, 8).boxed().toList();
        Night.Run early = night.open(opening -> {}).ask(maps, false);
        List<Integer> surviving = mapsOf(early, "a2");
        assertThat(surviving).isNotEmpty().hasSizeLessThan(8);

        // The disk goes too.
        Path disk = rig.files(".cells").stream()
                .filter(file -> file.toString().contains("a1-scratch"))
                .findFirst()
                .orElseThrow()
                .getParent();
        Files.move(disk, rig.folder.resolve("lost-disk"));
        replaceTheExecutorOf("a1");
        Night.Run late = night.open(opening -> {}).ask(maps, false);
        assertThat(late.reused()).isEqualTo(surviving);

        assertThat(late.finish().end(false).reused()).isEqualTo(surviving);
        assertThat(early.finish().end(false).reused()).isEqualTo(surviving);
    }

    @Test
    void olderOutputsGiveWayAndTheirFilesGoOnceNoJobReadsThem() throws Exception {
        Night old = new Night(rig, "old").deliver("b", lines("b", 25_000));
        old.prepare();
        Night.Run reading =
                old.open(opening -> {}).ask(IntStream.range(0, 8).boxed().toList(), false);
        // Nineteen of its maps stay under the limit and twenty pass it, so the limit stops none, whatever their order.
        Night large = new Night(rig, "large").deliver("b", lines("b", 64_000));
        assertThat(large.prepare().getNewMaps()).isEqualTo(20);
        large.deliver("a", lines("a", 3_000));
        List<Path> files = rig.files(".cells");

        assertThat(large.prepare().getWhyMissing()).contains("keeps no more than 2 MiB");
        Kept kept = Lists.reverse(rig.events).stream()
                .filter(EngineEvent::hasKept)
                .findFirst()
                .orElseThrow()
                .getKept();
        assertThat(kept.getLayoutsList()).map(KeptOutputs::getPreparedRoot).containsExactly(large.root);
        assertThat(reading.finish().end(false).reused()).hasSize(8);
        Rig.eventually(() -> files.stream().filter(file -> !Files.exists(file)).count() >= 8);
    }

    @Test
    void aDeadExecutorsFilesGo() throws Exception {
        List<Path> earlier = rig.files(".cells");
        TestJob job = new TestJob(rig, "orphaned", 1, TestJob.ordinaryFiles(1));
        job.run(0, false, "a2");
        Path own = rig.files(".cells").stream()
                .filter(file -> file.startsWith(rig.folder.resolve("spark/a1-scratch")) && !earlier.contains(file))
                .findFirst()
                .orElseThrow();

        replaceTheExecutorOf("a1");

        assertThat(own).doesNotExist();
        job.close();
    }
}
