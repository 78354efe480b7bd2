package io.quorate.engine.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.kernel.FaultHook;
import io.quorate.kernel.InputFiles;
import io.quorate.kernel.LoadedJob;
import io.quorate.kernel.Resources;
import io.quorate.kernel.SampleExchange;
import io.quorate.kernel.Split;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProgressTest {
    private static final byte[] LINES = "line\n".repeat(100).getBytes(UTF_8);

    /** Otherwise a mapper that takes a small part of the task limit for each line would count as hung. */
    @Test
    void eachLineThatAMapperFinishesIsProgress(@TempDir Path scratch) throws Exception {
        Progress progress = new Progress();
        progress.start(0);
        List<Boolean> sinceLastLine = new ArrayList<>();
        List<Boolean> withinLine = new ArrayList<>();
        Plan plan = Plan.map(() -> (line, context) -> {
                    sinceLastLine.add(progress.hasMovedSinceLastAsked());
                    withinLine.add(progress.hasMovedSinceLastAsked());
                })
                .reduce(Round.of(() -> (key, values, context) -> {}));
        Resources resources = new Resources(1 << 20, scratch, false, FaultHook.NONE, progress);

        new LoadedJob(plan, List.of(1), Map.of())
                .map(0, new OneFile(), new Split(0, 0, LINES.length), resources)
                .close();

        assertThat(sinceLastLine).hasSize(100).containsOnly(true);
        assertThat(withinLine).containsOnly(false);
    }

    private static final class OneFile implements InputFiles {
        @Override
        public int files() {
            return 1;
        }

        @Override
        public long lengthBytes(int file) {
            return LINES.length;
        }

        @Override
        public Map<Chunk, byte[]> readTogether(List<Chunk> chunks) {
            return Map.of();
        }

        @Override
        public SampleExchange samples() {
            return SampleExchange.NONE;
        }

        @Override
        public long splitBytes() {
            return LINES.length;
        }

        @Override
        public String path(int file) {
            return "lines";
        }

        @Override
        public String datasetName(int file) {
            return "input";
        }

        @Override
        public String pathInDataset(int file) {
            return path(file);
        }

        @Override
        public void read(int file, long positionBytes, byte[] target, int offset, int length) {
            System.arraycopy(LINES, (int) positionBytes, target, offset, length);
        }
    }
}
