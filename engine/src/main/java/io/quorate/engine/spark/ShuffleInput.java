package io.quorate.engine.spark;

import io.quorate.engine.model.OutputSnapshot;
import io.quorate.engine.task.PieceSink;
import io.quorate.kernel.Piece;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Picks a reduce's input from what Spark's shuffle delivers, and checks that it is exactly what the reduce will say
 * that it consumed. Spark may deliver outputs that have been replaced, or a recomputed output in place of a wanted one.
 * The kernel checks the bytes of each piece and their order in a segment; this class checks that no segment is absent.
 */
final class ShuffleInput {
    private static final class Source {
        final List<Integer> wantedTasks;
        int blocks;
        boolean whole;

        Source(List<Integer> wantedTasks) {
            this.wantedTasks = wantedTasks;
        }
    }

    private final BlockFormat.Reader reader;
    private final Source unwanted = new Source(List.of());
    private final Map<Long, Source> byRun = new LinkedHashMap<>();

    private final int place;
    private final int slice;
    private int nextSlice;

    /** The input of one slice. */
    ShuffleInput(OutputSnapshot wanted, int partition, int slice, int slices) {
        this.place = partition * slices + slice;
        this.slice = slice;
        this.reader = new BlockFormat.Reader(partition);
        wanted.sources().forEach(source -> byRun.put(source.run(), new Source(source.tasks())));
    }

    /** Passes on those pieces that belong to the input. The stream has a block for each run of one Spark task. */
    void read(InputStream blocks, PieceSink sink) throws IOException {
        for (boolean open = reader.open(blocks, place); open; open = reader.wasWhole() && reader.openNext(place)) {
            Source source = byRun.getOrDefault(reader.run(), unwanted);
            source.blocks++;
            for (Piece piece = reader.next(); piece != null; piece = reader.next()) {
                if (Collections.binarySearch(source.wantedTasks, piece.task()) >= 0) {
                    sink.accept(piece);
                }
            }
            source.whole = reader.wasWhole();
            boolean isNearer = reader.nextSlice() > slice && (nextSlice == 0 || reader.nextSlice() < nextSlice);
            if (isNearer && !source.wantedTasks.isEmpty()) {
                nextSlice = reader.nextSlice();
            }
        }
    }

    /** After the last block: the next slice in which a wanted run has a piece, or zero if there is none. */
    int nextSlice() {
        return nextSlice;
    }

    /** After the last block: the wanted runs whose block did not arrive exactly once, and whole. */
    List<Long> incompleteRuns() {
        return byRun.entrySet().stream()
                .filter(run -> run.getValue().blocks != 1 || !run.getValue().whole)
                .map(Map.Entry::getKey)
                .toList();
    }
}
