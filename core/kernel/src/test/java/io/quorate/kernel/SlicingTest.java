package io.quorate.kernel;

import static io.quorate.kernel.Tasks.ROOMY;
import static io.quorate.kernel.Tasks.source;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.Bytes;
import io.quorate.api.Mapper;
import io.quorate.api.PartitionReducer;
import io.quorate.api.Plan;
import io.quorate.api.Reducer;
import io.quorate.api.Round;
import io.quorate.api.SplitMapper;
import io.quorate.api.StripeKey;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Slices keep a large partition off the disk, and change neither a digest nor a part, wherever they are cut. */
class SlicingTest {
    private static final int MEMORY_BYTES = 2 << 20;

    private static final Mapper KEY_AND_VALUE = (line, context) -> context.emit(
            new Bytes().viewPart(line, 0, Math.min(8, line.length())),
            new Bytes().viewPart(line, Math.min(8, line.length()), line.length()));

    private static final Plan TWO_COPIES =
            Plan.map(() -> KEY_AND_VALUE).reduce(Tasks.copying()).reduce(Tasks.copying());

    private long spilledBytes;

    enum Input {
        RANDOM(line -> "%08x%056d".formatted(line * 0x9E3779B9, line)),
        SORTED(line -> "%08x%056d".formatted(line, line)),
        ONE_KEY(line -> "the key %056d".formatted(line)),
        ONE_PAIR(line -> "%064d".formatted(0)),
        HOT_KEY(line -> "%08x%056d".formatted(line % 3 == 0 ? line * 0x9E3779B9 : 7, line));

        @SuppressWarnings("ImmutableEnumChecker") // A pure function.
        private final IntFunction<String> line;

        Input(IntFunction<String> line) {
            this.line = line;
        }

        String text(int lines) {
            return IntStream.range(0, lines).mapToObj(line).collect(Collectors.joining("\n"));
        }
    }

    private Resources resources(long memoryBytes, Slicing slicing) {
        Watcher watcher = new Watcher() {
            @Override
            public void run() {}

            @Override
            public void explainHangWith(Supplier<String> explanation) {}

            @Override
            public void spilled(long bytes) {
                spilledBytes += bytes;
            }
        };
        return new Resources(memoryBytes, Tasks.SCRATCH, false, FaultHook.NONE, watcher, slicing);
    }

    private static List<Tasks.Finished> map(LoadedJob job, String text, int maps, Supplier<Resources> resources)
            throws IOException, JobFailure {
        InputFiles dataset = Tasks.dataset(text);
        List<Tasks.Finished> outputs = new ArrayList<>();
        for (int map = 0; map < maps; map++) {
            long start = (long) text.length() * map / maps;
            Split split = new Split(0, start, (long) text.length() * (map + 1) / maps - start);
            outputs.add(Tasks.finish(job.map(map, dataset, split, resources.get())));
        }
        return outputs;
    }

    /** As the engine delivers them. */
    private static List<Frame> inSlices(List<Tasks.Finished> outputs, int partition) {
        List<Frame> pieces = new ArrayList<>();
        outputs.stream()
                .flatMap(output -> output.pieces().stream())
                .filter(piece -> piece.partition() == partition)
                .collect(Collectors.groupingBy(Frame::slice, TreeMap::new, Collectors.toList()))
                .forEach((slice, some) -> {
                    if (slice > 0) {
                        pieces.add(Frame.END_OF_SLICE);
                    }
                    pieces.addAll(some);
                });
        return pieces;
    }

    private static TaskOutcome reduceLast(LoadedJob job, List<Frame> pieces, Resources resources)
            throws IOException, JobFailure {
        return job.reduceLast(0, source(pieces), OutputStream.nullOutputStream(), resources);
    }

    @ParameterizedTest
    @EnumSource
    void aPartitionOfFiveTimesTheMemoryIsNotSpilled(Input input) throws Exception {
        LoadedJob job = Tasks.job(Plan.map(() -> KEY_AND_VALUE).reduce(Tasks.copying()), 1);
        String text = input.text(5 * MEMORY_BYTES / 64);
        List<Frame> whole = inSlices(map(job, text, 80, () -> resources(ROOMY, Slicing.NONE)), 0);
        TaskOutcome expected = reduceLast(job, whole, resources(ROOMY, Slicing.NONE));
        Resources small = resources(MEMORY_BYTES, new Slicing(64, 80));
        List<Frame> sliced = inSlices(map(job, text, 80, () -> small), 0);
        spilledBytes = 0;

        assertThat(reduceLast(job, sliced, small)).isEqualTo(expected);
        assertThat(spilledBytes).isZero();
        assertThat(reduceLast(job, whole, small)).isEqualTo(expected);
        assertThat(spilledBytes).isGreaterThan(4L * MEMORY_BYTES);
    }

    /** All the others' records beyond its first cut then wait in a memory that they nearly fill. */
    @Test
    void oneMapThatCutsMoreFinelyThanTheOthersCausesNoSpill() throws Exception {
        LoadedJob job = Tasks.job(Plan.map(() -> KEY_AND_VALUE).reduce(Tasks.copying()), 1);
        Iterator<Integer> tasks =
                IntStream.range(0, 40).map(map -> map == 7 ? 400 : 40).iterator();
        String text = Input.RANDOM.text(78_000);
        List<Frame> sliced =
                inSlices(map(job, text, 40, () -> resources(MEMORY_BYTES, new Slicing(64, tasks.next()))), 0);
        spilledBytes = 0;
        assertThat(reduceLast(job, sliced, resources(MEMORY_BYTES, Slicing.NONE))
                        .outputBytes())
                .isEqualTo(78_000 * 66);
        assertThat(spilledBytes).isZero();
    }

    /** Reducing slice by slice would carry, and so sort twice, nearly all records of the other maps. */
    @Test
    void aPartitionThatFitsIsReadWholeThoughOneMapHasCutIt() throws Exception {
        Iterator<Integer> tasks =
                IntStream.range(0, 40).map(map -> map == 7 ? 4_000 : 1).iterator();
        LoadedJob job = Tasks.job(Plan.map(() -> KEY_AND_VALUE).reduce(Tasks.copying()), 1);
        List<Frame> sliced = inSlices(
                map(job, Input.RANDOM.text(8_000), 40, () -> resources(MEMORY_BYTES, new Slicing(64, tasks.next()))),
                0);
        assertThat(sliced).contains(Frame.END_OF_SLICE);
        Iterator<Frame> unread = sliced.iterator();
        List<Boolean> wasAnyUnread = new ArrayList<>();
        Round watching = Round.of(() -> (key, values, context) -> wasAnyUnread.add(unread.hasNext()));

        Tasks.job(Plan.map(() -> KEY_AND_VALUE).reduce(watching), 1)
                .reduceLast(
                        0,
                        () -> unread.hasNext() ? unread.next() : null,
                        OutputStream.nullOutputStream(),
                        resources(MEMORY_BYTES, Slicing.NONE));
        assertThat(wasAnyUnread).hasSize(8_000).containsOnly(false);
    }

    @Test
    void aLaterRoundIsNotSpilledThoughItHasNoSample() throws Exception {
        Plan plan = Plan.map(() -> KEY_AND_VALUE)
                .reduce(Tasks.copying())
                .reduce(Tasks.copying().inPartitions(1));
        LoadedJob job = Tasks.job(plan, 16);
        Resources small = resources(MEMORY_BYTES, new Slicing(64, 16));
        List<Tasks.Finished> maps = map(job, Input.RANDOM.text(5 * MEMORY_BYTES / 64), 16, () -> small);
        List<Tasks.Finished> middle = new ArrayList<>();
        for (int partition = 0; partition < 16; partition++) {
            middle.add(
                    Tasks.finish(job.reduce(16 + partition, 1, partition, source(inSlices(maps, partition)), small)));
        }
        spilledBytes = 0;
        assertThat(reduceLast(job, inSlices(middle, 0), small).outputBytes()).isGreaterThan(5L * MEMORY_BYTES);
        assertThat(spilledBytes).isZero();
    }

    @Test
    void everyDigestAndPartIsTheSameHoweverEachTaskCuts() throws Exception {
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            String text = anyText(random);
            Round first = random.nextBoolean()
                    ? Tasks.copying()
                    : Tasks.copying().combinedBy(() -> (key, values, combined) -> {
                        while (values.next()) {
                            combined.append(values.value());
                        }
                    });
            Plan plan = Plan.map(() -> KEY_AND_VALUE).reduce(first).reduce(Tasks.copying());
            int maps = 1 + random.nextInt(100);
            Supplier<Resources> any = () -> resources(
                    1L << (13 + random.nextInt(10)), new Slicing(1 << random.nextInt(7), 1 + random.nextInt(400)));
            assertThat(run(plan, text, maps, any))
                    .as("seed %d", seed)
                    .isEqualTo(run(plan, text, maps, () -> resources(ROOMY, Slicing.NONE)));
        }
    }

    /** Some lines are longer than a bound, and alike for longer too. */
    private static String anyText(Random random) {
        int keys = 1 << random.nextInt(14);
        List<String> lines = new ArrayList<>();
        for (int left = random.nextInt(6_000); left > 0; left--) {
            String padding = "v".repeat(random.nextInt(10) == 0 ? 600 : random.nextInt(3));
            lines.add("%8d%s%d".formatted(random.nextInt(keys), padding, random.nextInt(50)));
        }
        if (random.nextBoolean()) {
            Collections.sort(lines);
        }
        return String.join("\n", lines);
    }

    private static List<Object> run(Plan plan, String text, int maps, Supplier<Resources> resources) throws Exception {
        LoadedJob job = Tasks.job(plan, 2);
        List<Tasks.Finished> mapped = map(job, text, maps, resources);
        List<Tasks.Finished> middle = new ArrayList<>();
        for (int partition = 0; partition < 2; partition++) {
            FrameSource input = source(inSlices(mapped, partition));
            middle.add(Tasks.finish(job.reduce(maps + partition, 1, partition, input, resources.get())));
        }
        List<Object> results = new ArrayList<>();
        mapped.forEach(output -> results.add(output.outcome()));
        middle.forEach(output -> results.add(output.outcome()));
        for (int partition = 0; partition < 2; partition++) {
            ByteArrayOutputStream part = new ByteArrayOutputStream();
            results.add(job.reduceLast(partition, source(inSlices(middle, partition)), part, resources.get()));
            results.add(Bytes.of(part.toByteArray()));
        }
        return results;
    }

    private List<Frame> slicedPieces() throws Exception {
        Resources resources = resources(MEMORY_BYTES, new Slicing(8, 1_000));
        return inSlices(map(Tasks.job(TWO_COPIES, 1), Input.ONE_KEY.text(2_000), 3, () -> resources), 0);
    }

    @Test
    void aPieceThatIsDamagedOrMissingInAnySliceIsNeverTheJobsFailureNorPassedOver() throws Exception {
        Reducer blamesItself = (key, values, context) -> {
            try {
                Tasks.COPY.reduce(key, values, context);
            } catch (RuntimeException e) {
                throw new IllegalStateException("the job's own words");
            }
        };
        PartitionReducer readsNothing = (keys, context) -> {};
        List<Frame> sound = slicedPieces();
        assertThat(sound).filteredOn(Frame::isEndOfSlice).hasSize(7);
        for (Reducer reducer : List.of(blamesItself, readsNothing)) {
            LoadedJob job = Tasks.job(Plan.map(() -> KEY_AND_VALUE).reduce(Round.of(() -> reducer)), 1);
            for (Frame victim :
                    sound.stream().filter(piece -> !piece.isEndOfSlice()).toList()) {
                List<Frame> pieces = new ArrayList<>(sound);
                byte[] flipped = victim.toArray();
                flipped[5] ^= 1;
                pieces.set(sound.indexOf(victim), victim.at(flipped, 0));
                assertDamaged(job, pieces);
                pieces.remove(sound.indexOf(victim));
                assertDamaged(job, pieces);
            }
        }
    }

    @Test
    void aSegmentThatStartsAfterTheFirstSliceIsRefusedSinceLesserRecordsMayHaveBeenShown() throws Exception {
        List<Frame> pieces = slicedPieces();
        List<Frame> ofFirstMap =
                pieces.stream().filter(piece -> piece.task() == 0).toList();
        pieces.removeAll(ofFirstMap);
        pieces.addAll(ofFirstMap);
        assertDamaged(Tasks.job(Plan.map(() -> KEY_AND_VALUE).reduce(Tasks.copying()), 1), pieces);
    }

    /** With ample memory all is read before the reducer starts. With little, the damage is met while it runs, or after. */
    private void assertDamaged(LoadedJob job, List<Frame> pieces) {
        for (long memoryBytes : List.of(ROOMY, 32L << 10)) {
            assertThatThrownBy(() -> reduceLast(job, pieces, resources(memoryBytes, Slicing.NONE)))
                    .isInstanceOf(DamagedSegmentException.class);
        }
    }

    @Test
    void aMapperThatFailsOnlyInTheSampleDoesNotFailThisMap() throws Exception {
        Mapper mapper = (line, context) -> {
            if (line.byteAt(0) == '!') {
                throw new IllegalStateException("another map's line");
            }
            KEY_AND_VALUE.map(line, context);
        };
        LoadedJob job = Tasks.job(Plan.map(() -> mapper).reduce(Tasks.copying()), 1);
        InputFiles dataset = Tasks.dataset(Input.RANDOM.text(2_000) + "\n!");
        Resources resources = resources(MEMORY_BYTES, new Slicing(8, 1_000));
        assertThat(Tasks.finish(job.map(0, dataset, new Split(0, 0, 50_000), resources))
                        .pieces())
                .hasSize(8);
    }

    @Test
    void aMapperOfSplitsIsCalledForNoSplitButItsOwn() throws Exception {
        List<Long> offsets = new ArrayList<>();
        SplitMapper mapper = (split, context) -> {
            offsets.add(split.offsetBytes());
            IntStream.range(0, 5_000).forEach(index -> context.emit(Bytes.of("" + index), Bytes.of("a value")));
        };
        LoadedJob job = Tasks.job(Plan.map(() -> mapper).reduce(Tasks.copying()), 1);
        Resources resources = resources(MEMORY_BYTES, new Slicing(8, 1_000));

        assertThat(Tasks.finish(job.map(0, Tasks.dataset(Input.RANDOM.text(2_000)), new Split(0, 0, 4_096), resources))
                        .pieces())
                .hasSize(8);
        assertThat(offsets).containsExactly(0L);
    }

    @Test
    void aSplitThatLiesInOneStripeMayUseMoreThanThatStripesShareOfMemory() throws Exception {
        Plan plan = Plan.map(() -> KEY_AND_VALUE)
                .reduce(Tasks.copying().partitionedByRange())
                .stripedBy(StripeKey.ITSELF);
        LoadedJob job = new LoadedJob(plan, List.of(1), 3, Map.of());
        InputFiles dataset = Tasks.dataset(Input.SORTED.text(60_000));
        List<Split> split = List.of(new Split(0, 0, MEMORY_BYTES * 2 / 5));
        job.map(0, dataset, split, List.of(0, 1, 2), resources(MEMORY_BYTES, Slicing.NONE))
                .close();
        assertThat(spilledBytes).isZero();
    }

    @Test
    void aMapWhoseOutputFitsItsMemoryIsNotSpilledBeyondWhatOneBufferAddresses() throws Exception {
        Bytes value = Bytes.of(new byte[10_000]);
        Plan plan = Plan.map(Tasks.atStart(context -> IntStream.range(0, 30_000)
                        .forEach(index -> context.emit(Bytes.of("" + index * 0x9E3779B9), value))))
                .reduce(Tasks.copying());
        List<TaskOutcome> outcomes = new ArrayList<>();
        for (long memoryBytes : List.of(400L << 20, ROOMY)) {
            Resources resources = resources(memoryBytes, Slicing.NONE);
            try (TaskOutput output = Tasks.job(plan, 3).map(0, Tasks.dataset(""), new Split(0, 0, 0), resources)) {
                while (output.next() != null) {
                    // Only the digests matter.
                }
                outcomes.add(output.outcome());
            }
            assertThat(spilledBytes > 0).isEqualTo(memoryBytes == ROOMY);
        }
        assertThat(outcomes.get(0)).isEqualTo(outcomes.get(1));
    }
}
