package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.model.MachineInfo;
import io.quorate.protocol.wire.Specification;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaggardsTest {
    private static final int MAPS = 200;

    private PaperSite site;
    private MachineInfo slow;

    /** The first of ten machines ends one map while the others end twenty. */
    private void scan(int partitions) {
        site = new PaperSite(
                10,
                1,
                Specification.newBuilder()
                        .setMaps(MAPS)
                        .setSplitBytes(667_000_000)
                        .addPartitions(partitions));
        slow = site.machines.get(0);
        site.ask(site.mapsOf(0));
        PaperSite.Run late = site.running.remove();
        site.finishAll();
        site.running.add(late);
        site.finishAll();
    }

    private List<MachineInfo> askForReduces(int partitions) {
        site.ask(IntStream.range(MAPS, MAPS + partitions).boxed().toList());
        return reducers();
    }

    private List<MachineInfo> reducers() {
        return site.running.stream().map(run -> run.assignment.machine()).toList();
    }

    @Test
    void reducesThatFitIntoOneWaveAvoidAMachineThatMadeFewMaps() {
        scan(9);
        assertThat(askForReduces(9)).hasSize(9).doesNotContain(slow);
    }

    @Test
    void itHelpsWithSeveralWaves() {
        scan(20);
        assertThat(askForReduces(20)).contains(slow);
    }

    @Test
    void itTakesWhatTheOthersLeaveWaiting() {
        scan(9);
        site.occupy(site.machines.get(5));
        assertThat(askForReduces(9)).hasSize(8).doesNotContain(slow);
        for (int tick = 0; tick < 6; tick++) {
            site.tick();
        }
        assertThat(reducers()).contains(slow);
    }
}
