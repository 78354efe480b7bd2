package io.quorate.engine.stages.spark;

import io.quorate.engine.work.Edition;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Picks a reduce's input from what Spark's shuffle delivers, and checks that it is exactly what the reduce will say
 * that it consumed. Spark may deliver outputs that have been replaced, or a recomputed output in place of a wanted one.
 * The kernel checks the bytes of each piece and their order in a segment; this class checks that no segment is absent.
 */
final class InputCheck {
    private static final class Tally {
        final List<Integer> wantedTasks;
        long pieces;
        long piecesWritten = -1;

        Tally(List<Integer> wantedTasks) {
            this.wantedTasks = wantedTasks;
        }
    }

    private final int partition;
    private final Map<Long, Tally> byRun = new LinkedHashMap<>();

    InputCheck(Edition wanted, int partition) {
        this.partition = partition;
        wanted.sources().forEach(source -> byRun.put(source.bundle(), new Tally(source.tasks())));
    }

    /** Returns whether the record is a piece of the input. */
    boolean accept(ShuffleRecord record) {
        Tally tally = byRun.get(record.run());
        if (tally == null || record.partition() != partition) {
            return false;
        }
        if (record.isEnd()) {
            tally.piecesWritten = record.pieces();
            return false;
        }
        tally.pieces++;
        return Collections.binarySearch(tally.wantedTasks, record.task()) >= 0;
    }

    /** After the last record: the wanted runs of which more or less arrived than they wrote. */
    List<Long> incompleteRuns() {
        return byRun.entrySet().stream()
                .filter(run -> run.getValue().pieces != run.getValue().piecesWritten)
                .map(Map.Entry::getKey)
                .toList();
    }
}
