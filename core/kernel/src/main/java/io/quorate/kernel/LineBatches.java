package io.quorate.kernel;

import io.quorate.api.BatchMapper;
import io.quorate.api.LineTally;
import io.quorate.kernel.input.LineReader;
import java.io.IOException;
import java.util.Arrays;

/** Feeds a {@link BatchMapper} the lines that a reader has in its buffer, and counts them in the task's tally. */
final class LineBatches {
    /** Each loop over a batch takes some time to start. More lines would hardly help. */
    private static final int MAX_LINES = 256;

    private static final boolean[] NONE_LEFT = new boolean[MAX_LINES];

    private final BatchMapper mapper;
    private final LineReader lines;
    private final TaskContext context;
    private final int[] starts = new int[Knobs.lines + 1];
    private final boolean[] left = new boolean[MAX_LINES];

    LineBatches(BatchMapper mapper, LineReader lines, TaskContext context) {
        this.mapper = mapper;
        this.lines = lines;
        this.context = context;
    }

    void mapBuffered() throws IOException, JobFailure {
        Task task = context.task;
        for (int count = lines.nextLines(starts); count > 0; count = lines.nextLines(starts)) {
            task.isInBatch = true;
            try {
                mapper.mapBatch(lines.text(), starts, count, left, context);
            } catch (Throwable thrown) {
                throw task.blame().onJob(thrown, " in a batch of lines of file " + task.position.path());
            }
            task.isInBatch = false;
            mapLeftLines(count);
            task.blame().afterJobCode();
            task.resources().progress().run();
        }
    }

    private void mapLeftLines(int count) throws IOException, JobFailure {
        LineTally tally = context.task.lines;
        int counted = 0;
        for (int line = nextLeft(0); line < count; line = nextLeft(line + 1)) {
            tally.addLines(line + 1 - counted);
            counted = line + 1;
            long rejected = tally.rejected();
            try {
                mapper.map(lines.lineAt(starts, line), context);
            } catch (Throwable thrown) {
                throw context.task.blame().onJob(thrown, lines.describePlace());
            }
            context.task.blame().step();
            if (tally.rejected() > rejected) {
                lines.onRejected();
            }
        }
        Arrays.fill(left, false);
        tally.addLines(count - counted);
    }

    private int nextLeft(int from) {
        int skipped = Arrays.mismatch(left, from, MAX_LINES, NONE_LEFT, from, MAX_LINES);
        return skipped < 0 ? MAX_LINES : from + skipped;
    }
}
