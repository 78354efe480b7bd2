package io.quorate.kernel;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.AdapterContext;
import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Mapper;
import io.quorate.api.Partitioner;
import io.quorate.api.Plan;
import io.quorate.api.RawSplit;
import io.quorate.api.SplitMapper;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A mapper that is right on the job's own splits is not failed by the sample for its ranges. */
class RangeSampleTest {
    private static final int LINE_BYTES = 8;
    private static final int LINES_IN_FILE = 200_000;
    private static final int FIRST_NUMBER = 1_000_000;

    /** Four files with rising numbers of seven digits. */
    private record Numbers(long splitBytes) implements NumberedFiles {
        @Override
        public int files() {
            return 4;
        }

        @Override
        public long lengthBytes(int file) {
            return (long) LINE_BYTES * LINES_IN_FILE;
        }

        @Override
        public void read(int file, long positionBytes, byte[] target, int offset, int length) {
            for (int done = 0; done < length; done += LINE_BYTES) {
                long number = FIRST_NUMBER + (long) file * LINES_IN_FILE + (positionBytes + done) / LINE_BYTES;
                System.arraycopy((number + "\n").getBytes(US_ASCII), 0, target, offset + done, LINE_BYTES);
            }
        }
    }

    @Test
    void aSplitMapperMayRelyOnWhereSplitsStart() throws Exception {
        SplitMapper blocks = (split, context) -> {
            if (split.offsetBytes() % context.splitBytes() != 0) {
                throw new IllegalStateException("no block starts here");
            }
            emitNumbers(split, context);
        };
        assertBalanced(rangesOf(() -> blocks, 80_000));
    }

    @Test
    void andOnHavingOneWholeSplit() throws Exception {
        assertBalanced(rangesOf(ReadsOneFile::new, 1 << 30));
    }

    private static final class ReadsOneFile implements SplitMapper {
        private int calls;

        @Override
        public void mapSplit(RawSplit split, AdapterContext context) {
            assertThat(++calls).isOne();
            assertThat(split.lengthBytes()).isEqualTo(split.fileLengthBytes());
            emitNumbers(split, context);
        }
    }

    @Test
    void onlySomeOfManySplitsAreSampled() throws Exception {
        List<Integer> numbers = new ArrayList<>();
        SplitMapper noting = (split, context) -> {
            numbers.add(context.index());
            emitNumbers(split, context);
        };
        assertBalanced(rangesOf(() -> noting, 800));
        assertThat(numbers).doesNotHaveDuplicates().hasSize(256);
    }

    private static void emitNumbers(RawSplit split, Context context) {
        byte[] number = new byte[LINE_BYTES];
        for (long done = 0; done < split.lengthBytes(); done += 100 * LINE_BYTES) {
            assertThat(split.read(split.offsetBytes() + done, number, 0, LINE_BYTES))
                    .isEqualTo(LINE_BYTES);
            context.emit(Bytes.of(number), Bytes.of(""));
        }
    }

    private static Partitioner rangesOf(Supplier<Mapper> mappers, long splitBytes) throws Exception {
        Plan plan = Plan.map(mappers).reduce(Tasks.copying().partitionedByRange());
        try (Task task = new Task(Tasks.resources(Tasks.ROOMY, false), Map.of())) {
            return JobSample.take(task, plan, new Numbers(splitBytes), 1, List.of(), 4)
                    .partitioners()
                    .get(0);
        }
    }

    private static void assertBalanced(Partitioner ranges) {
        for (int file = 0; file < 4; file++) {
            int middle = FIRST_NUMBER + file * LINES_IN_FILE + LINES_IN_FILE / 2;
            assertThat(ranges.partition(Bytes.of(Integer.toString(middle)), 4)).isEqualTo(file);
        }
    }
}
