package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.MachineInfo;
import io.quorate.protocol.wire.Specification;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A machine reads ahead what it is told will follow, so a wrong word costs its disk's time. */
class NextBatchTest {
    private static PaperSite scanning(int machines, int maps, IntFunction<List<String>> hosts) {
        PaperSite site = new PaperSite(
                machines,
                1,
                Specification.newBuilder().setMaps(maps).setSplitBytes(9 << 20).addPartitions(4_000));
        List<Integer> all = IntStream.range(0, maps).boxed().toList();
        site.job.batching().startLocating(all);
        site.job.batching().located(Maps.toMap(all, hosts::apply));
        site.ask(site.mapsOf(0));
        return site;
    }

    @Test
    void aMachineGetsWhatItHasReadAheadThoughAnotherHasACopy() {
        PaperSite site = scanning(8, 7_200, map -> {
            int file = map / 15;
            return List.of("m" + file % 8, "m" + (file + 1 + new Random(7919L * file).nextInt(7)) % 8);
        });
        site.finishAll();

        Map<MachineInfo, List<Integer>> told = new HashMap<>();
        int wrong = 0;
        for (Assignment run : site.runs) {
            List<Integer> readAhead = told.put(run.machine(), run.taskBatch().following());
            if (readAhead != null
                    && !readAhead.isEmpty()
                    && !readAhead.equals(run.taskBatch().tasks())) {
                wrong++;
            }
        }
        assertThat(site.splitsRead).hasSize(7_200);
        assertThat(wrong).as("only in the last wave").isLessThanOrEqualTo(8);
    }

    @Test
    void aMachineThatAsksForNothingHoldsItsNextBatchOnlyForAWhile() {
        PaperSite site = scanning(2, 2_400, map -> List.of("m0", "m1"));
        PaperSite.Run stuck = site.running.remove();
        int promised = stuck.batch().following().get(0);
        IntStream.range(0, 60).forEach(map -> site.finishNext());
        assertThat(site.splitsRead).doesNotContain(promised);

        for (int map = 0; map < 60; map++) {
            site.finishNext();
            if (map % 4 == 0) {
                site.tick();
            }
        }
        assertThat(site.splitsRead).contains(promised);
    }

    @Test
    void aMachineWithNothingElseTakesAPromisedBatchAtOnce() {
        PaperSite site = scanning(2, 240, map -> List.of("m0"));
        PaperSite.Run stuck = site.running.remove();
        IntStream.range(0, 4).forEach(tick -> site.tick());
        site.finishAll();

        assertThat(stuck.batch().following()).isNotEmpty();
        assertThat(site.splitsRead).containsAll(stuck.batch().following());
    }
}
