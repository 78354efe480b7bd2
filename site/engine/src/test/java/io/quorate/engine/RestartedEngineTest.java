package io.quorate.engine;

import static io.quorate.engine.Night.lines;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.Machines;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prepared maps outlast an engine that is killed, unless they have come into doubt. Every job here checks its result. */
class RestartedEngineTest {
    private Rig rig;
    private Night night;

    @BeforeEach
    void prepareFourMaps(@TempDir Path folder) throws Exception {
        rig = new Rig(folder, List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"), "cores=2", "machine=a1").start();
        rig.awaitMachines("a1");
        night = new Night(rig, "night").deliver("b", lines("b", 8_000)).deliver("d", lines("d", 100));
        night.prepare();
        Rig.eventually(() -> Files.exists(list()) && !rig.files(".kept").isEmpty());
    }

    @AfterEach
    void stop() throws Exception {
        rig.close();
    }

    private Path list() {
        return rig.folder.resolve("work/kept");
    }

    private void kill() throws Exception {
        rig.process().destroyForcibly().waitFor();
    }

    private void start() throws Exception {
        rig.start().awaitMachines("a1");
    }

    @Test
    void theNextEnginesReuseThemAndPrepareOnlyWhatIsNew() throws Exception {
        kill();
        start();
        assertThat(night.run().end(false).reused()).containsExactly(0, 1, 2, 3);

        kill();
        start();
        assertThat(night.deliver("e", lines("e", 100)).prepare().getNewMaps()).isOne();
        assertThat(night.run().reused()).hasSize(5);
    }

    /** Its maps say that they are reused, since the last engine may have made them from the same records. */
    @Test
    void aTakeoverThatIsResumedAtOnceReadsNoInput() throws Exception {
        Night shared = new Night(rig, "shared").striped(0).deliver("b", lines("b", 8_000));
        shared.program.addAllStripeStarts(shared.cut().getStripeStartsList());
        FileTime listed = Files.getLastModifiedTime(list());
        shared.prepare();
        Rig.eventually(() -> !Files.getLastModifiedTime(list()).equals(listed)
                && rig.files(".aside").stream()
                        .anyMatch(file -> Files.exists(Path.of(file.toString().replace(".aside", ".kept")))));
        kill();
        rig.start();

        Night.Run job = shared.open(opening -> {});
        shared.deliver("b", "");
        job.ask(job.tasksOf(0, 1), false);
        assertThat(job.latest.values()).allMatch(Attempt::hasResult);
        assertThat(job.reused()).hasSize(6);

        shared.deliver("b", lines("b", 8_000));
        job.finish();
    }

    @Test
    void aMapThatWasComputedAgainIsNeverReused() throws Exception {
        night.open(opening -> {}).ask(List.of(1), true);
        kill();
        start();

        assertThat(night.run().reused()).doesNotContain(1);
    }

    @Test
    void aQuarantineVoidsThemEvenIfItHasBeenLiftedSince() throws Exception {
        rig.send(EngineCommand.newBuilder().setQuarantine(Machines.newBuilder().addNames("a1")));
        rig.survey(night.root);
        kill();
        start();

        assertThat(night.run().reused()).isEmpty();
    }

    @Test
    void aDamagedListIsNotUsedAndItsOutputsGo() throws Exception {
        kill();
        byte[] bytes = Files.readAllBytes(list());
        bytes[bytes.length - 40] ^= 1;
        Files.write(list(), bytes);
        start();

        Rig.eventually(() -> rig.files(".cells").isEmpty());
        assertThat(night.run().reused()).isEmpty();
    }
}
