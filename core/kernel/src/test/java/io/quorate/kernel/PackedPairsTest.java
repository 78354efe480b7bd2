package io.quorate.kernel;

import static io.quorate.kernel.Tasks.ROOMY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.BatchReducer;
import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Context;
import io.quorate.api.PairForm;
import io.quorate.api.PairWidth;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.Values;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A declared form changes no digest and no result, whether or not the pairs have it, and hides no damage. */
class PackedPairsTest {
    private static final PairForm PAYMENT = PairForm.of(new PairWidth(4, 1))
            .withFewValues(16, 21)
            .withFewValues(21, 27)
            .withFewValues(27, 32)
            .withFewValues(32, 36);

    /** Shows in its output which pairs it got, in what order, and where its batches ended. */
    private record Echo(PairWidth width) implements BatchReducer {
        @Override
        public void reduceBatch(long[] words, int pairs, Context context) {
            BytesBuilder batch = new BytesBuilder();
            Arrays.stream(words, 0, pairs * width.words()).forEach(batch::appendLong);
            context.emit(batch, new Bytes());
        }

        @Override
        public void reduce(Bytes key, Values values, Context context) throws Exception {
            Tasks.COPY.reduce(key, values, context);
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, Boolean.getBoolean("quorate.thorough") ? 5_000 : 250);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void randomPairsGiveThePlainPathsDigests(long seed) throws Exception {
        Random random = random(seed + 1_000_000);
        PairForm form = randomForm(random);
        Round echo = Round.of(() -> random(seed).nextBoolean() ? new Echo(form.width()) : Tasks.COPY);
        Round round = random.nextBoolean() ? echo.combinedBy(() -> Tasks::hashInOrder) : echo;
        int partitions = List.of(1, 1, 3, 200).get(random.nextInt(4));
        int maps = List.of(1, 3, 70).get(random.nextInt(3));
        int pairs = (1 << random.nextInt(6, 17)) / maps + 1;
        Resources resources = new Resources(
                List.of(ROOMY, 600_000L, 100_000L).get(random.nextInt(3)),
                Tasks.SCRATCH,
                random.nextBoolean(),
                FaultHook.NONE,
                () -> {},
                new Slicing(1 << random.nextInt(5), maps));
        List<Consumer<Context>> mappers = new ArrayList<>();
        for (int task = 0; task < maps; task++) {
            mappers.add(emitterOf(form.width(), pairs, seed, task));
        }

        assertThat(run(mappers, round.packedAs(form), partitions, resources))
                .isEqualTo(run(mappers, round, partitions, Tasks.resources(ROOMY, false)));
    }

    @Test
    void aPaymentTakesUnder25BytesAndOneWithValuesOfItsOwnNoMoreThanPlain() throws Exception {
        assertThat(bytesOf(map(payments(1_000, 40)))).isLessThan(25 * 1_000);
        assertThat(bytesOf(map(payments(30, 40)))).isLessThan(37 * 30);
        assertThat(bytesOf(map(payments(1_000, Integer.MAX_VALUE)))).isLessThan(42 * 1_000);
    }

    /** One after another, so that a dictionary that kept the values of earlier segments would show. */
    @Test
    void segmentsOfFifteenPaymentsTakeUnder27BytesForEach() throws Exception {
        assertThat(bytesOf(map(payments(15 * 200, 8, 200)))).isLessThan(27 * 15 * 200);
    }

    /** With 200 banks the values that a packer remembers overflow every few segments. */
    @ParameterizedTest
    @ValueSource(ints = {1, 8, 63, 65, 200})
    void everySmallSegmentCanBeReadAlone(int banks) throws Exception {
        assertThat(map(payments(15 * 200, banks, 200))).hasSize(200).allMatch(LoadedJob::isIntact);
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 2_000})
    void aPackedPiecePassesOnlyForItsOwnTaskAndPartition(int count) throws Exception {
        Frame piece = map(payments(count, 8)).get(0);
        assertThat(LoadedJob.isIntact(new Frame(1, 0, piece.bytes(), 0, piece.length())))
                .isFalse();
        assertThat(LoadedJob.isIntact(new Frame(0, 1, piece.bytes(), 0, piece.length())))
                .isFalse();
        assertThat(LoadedJob.isIntact(piece.renumbered(90_000))).isTrue();
        assertThat(LoadedJob.isIntact(piece)).isFalse();
    }

    /**
     * With 400 banks, the piece has a form, codes, dictionaries, escaped values and plain columns. With fewer it has codes of a
     * few bits, or of none. Only the piece of 1,700 payments is not its segment's last, and has a whole trailer.
     */
    @ParameterizedTest
    @CsvSource({"600, 400", "15, 8", "13, 1", "100, 40", "1700, 3"})
    void everyFlippedBitOfAPackedPieceIsFound(int count, int banks) throws Exception {
        LoadedJob job = payments(count, banks);
        Frame piece = map(job).get(0);
        assertThat(Trailer.of(piece).coding()).isEqualTo(Trailer.Coding.PACKED);
        byte[] bytes = piece.bytes();
        for (int bit = 0; bit < Byte.SIZE * bytes.length; bit++) {
            bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(LoadedJob.isIntact(piece)).as("bit %s", bit).isFalse();
            if (bit % 97 == 0) {
                assertThatThrownBy(() -> job.reduceLast(
                                0,
                                Tasks.source(List.of(piece)),
                                OutputStream.nullOutputStream(),
                                Tasks.resources(ROOMY, false)))
                        .isInstanceOf(DamagedSegmentException.class);
            }
            bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
        }
        assertThat(LoadedJob.isIntact(piece)).isTrue();
    }

    /** A reduce unpacks long pieces among other records, which damage must not reach. */
    @Test
    void whateverAPieceHoldsUnpackingStaysWithinItsRecords() throws Exception {
        Frame piece = map(payments(20, 3)).get(0);
        Trailer trailer = Trailer.of(piece);
        Random random = new Random(1);
        for (int trial = 0; trial < 50_000; trial++) {
            byte[] bytes = piece.toArray();
            for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
                bytes[random.nextInt(random.nextBoolean() ? 16 : bytes.length)] = (byte) random.nextInt();
            }
            byte[] target = new byte[trailer.recordsLength()];
            try {
                trailer.unpack(Tasks.withBytes(piece, bytes), target, 0);
            } catch (Trailer.Damage found) {
                continue;
            }
            assertThat(Trailer.checksumOfRecords(target, 0, target.length)).isEqualTo(trailer.recordsChecksum());
        }
    }

    @Test
    void aPartitionOfSixTimesTheMemoryIsReducedInSlicesWithoutASpill() throws Exception {
        int maps = 40;
        int[] spills = {0};
        FaultHook counting = new FaultHook() {
            @Override
            public boolean wants(Point point) {
                return false;
            }

            @Override
            public void change(Point point, byte[] bytes, int[] positions) {}

            @Override
            public void beforeSpill() {
                spills[0]++;
            }
        };
        Resources resources = new Resources(4 << 20, Tasks.SCRATCH, false, counting, () -> {}, new Slicing(16, maps));
        List<Consumer<Context>> mappers = new ArrayList<>();
        for (int task = 0; task < maps; task++) {
            long[] words = new Random(task).longs(5 * 15_000).toArray();
            mappers.add(context -> context.emitAll(PAYMENT.width(), words, words.length / 5));
        }
        Round round = Round.of(() -> new Echo(PAYMENT.width()));

        assertThat(run(mappers, round.packedAs(PAYMENT), 1, resources))
                .isEqualTo(run(mappers, round, 1, Tasks.resources(ROOMY, false)));
        assertThat(spills[0]).isZero();
    }

    @Test
    void fieldsMustLieInThePairAndInOrder() {
        List<UnaryOperator<PairForm>> wrong = List.of(
                form -> form.withFewValues(-1, 2),
                form -> form.withFewValues(0, 1),
                form -> form.withFewValues(0, 9),
                form -> form.withFewValues(12, 17),
                form -> form.withFewValues(4, 8).withFewValues(7, 10));
        assertThat(wrong)
                .allSatisfy(field -> assertThatThrownBy(() -> field.apply(PairForm.of(new PairWidth(1, 1))))
                        .hasMessageContaining("a field has 2 to 8 bytes"));
    }

    /** Each task's digest and length. */
    private static List<Object> run(List<Consumer<Context>> mappers, Round round, int partitions, Resources resources)
            throws IOException, JobFailure {
        List<Object> results = new ArrayList<>();
        Map<Integer, List<Frame>> shuffle = new TreeMap<>();
        LoadedJob job = null;
        for (int task = 0; task < mappers.size(); task++) {
            job = Tasks.job(Plan.map(Tasks.atStart(mappers.get(task))).reduce(round), partitions);
            Tasks.Finished map =
                    Tasks.finish(task % 2 == 0 ? scan(job, task, resources) : takeOver(job, task, resources));
            results.add(List.of(map.outcome().digest(), map.outcome().outputBytes()));
            map.pieces()
                    .forEach(piece -> shuffle.computeIfAbsent(piece.partition(), unused -> new ArrayList<>())
                            .add(piece));
        }
        for (Map.Entry<Integer, List<Frame>> input : shuffle.entrySet()) {
            results.add(job.reduceLast(
                            input.getKey(),
                            Tasks.source(inSlices(input.getValue())),
                            OutputStream.nullOutputStream(),
                            resources)
                    .digest());
        }
        return results;
    }

    private static TaskOutput scan(LoadedJob job, int task, Resources resources) throws IOException, JobFailure {
        return job.map(task, Tasks.dataset(""), new Split(0, 0, 0), resources);
    }

    private static TaskOutput takeOver(LoadedJob job, int task, Resources resources) throws IOException, JobFailure {
        List<Frame> kept = new ArrayList<>();
        SetAside aside = new SetAside(List.of(0), piece -> kept.add(Tasks.withBytes(piece, piece.toArray())));
        job.map(task, Tasks.dataset(""), List.of(new Split(0, 0, 0)), List.of(), aside, resources)
                .close();
        return job.mapSetAside(task, List.of(0), Tasks.source(kept), resources);
    }

    private static List<Frame> inSlices(List<Frame> pieces) {
        List<Frame> ordered = new ArrayList<>();
        for (Frame piece :
                pieces.stream().sorted(Comparator.comparing(Frame::slice)).toList()) {
            if (!ordered.isEmpty() && ordered.get(ordered.size() - 1).slice() != piece.slice()) {
                ordered.add(Frame.END_OF_SLICE);
            }
            ordered.add(piece);
        }
        return ordered;
    }

    /** Neighbouring seeds start alike in {@link Random}. */
    private static Random random(long seed) {
        return new Random(new BytesBuilder().appendLong(seed).hash());
    }

    private static PairForm randomForm(Random random) {
        int keyWords = random.nextInt(8) == 0 ? PairWidth.MAX_WORDS : 1 + random.nextInt(5);
        PairForm form = PairForm.of(new PairWidth(keyWords, random.nextInt(3)));
        int bytes = Long.BYTES * form.width().words();
        for (int start = random.nextInt(10), end; (end = start + 2 + random.nextInt(7)) <= bytes; ) {
            form = form.withFewValues(start, end);
            start = end + (random.nextBoolean() ? 0 : random.nextInt(12));
        }
        return form;
    }

    /** Each word varies in some bits, or among a few values, so keys tie at every depth. Other pairs lie close beside them. */
    private static Consumer<Context> emitterOf(PairWidth width, int pairs, long seed, int task) {
        Random shape = random(~seed);
        long[] masks = new long[width.words()];
        int[] choices = new int[width.words()];
        for (int word = 0; word < masks.length; word++) {
            masks[word] = List.of(-1L, -1L, -1L, 0L, 0xFFFL, 0x8000_0001_0000_0003L, -1L << 58)
                    .get(shape.nextInt(7));
            choices[word] = List.of(Integer.MAX_VALUE, pairs, 300, 20, 2).get(shape.nextInt(5));
        }
        int oddOneIn = List.of(2, 40, 5_000, Integer.MAX_VALUE).get(shape.nextInt(4));
        int copiesOneIn = List.of(3, 1_000, Integer.MAX_VALUE).get(shape.nextInt(3));
        return context -> {
            Random random = random(1_000 * seed + task);
            for (int done = 0, count; done < pairs; done += count) {
                count = Math.min(pairs - done, 1 + random.nextInt(700));
                long[] words = new long[count * width.words()];
                for (int at = 0; at < words.length; at += width.words()) {
                    boolean isCopy = random.nextInt(copiesOneIn) == 0;
                    for (int word = 0; word < width.words(); word++) {
                        long choice = isCopy ? -1 : random.nextInt(choices[word]);
                        words[at + word] = masks[word] & (choice < 0 ? -1 : choice * 0xD6E8FEB86659FD93L);
                    }
                    if (random.nextInt(oddOneIn) == 0) {
                        emitNear(words, at, width, random, context);
                    }
                }
                context.emitAll(width, words, count);
            }
        };
    }

    private static void emitNear(long[] words, int at, PairWidth width, Random random, Context context) {
        BytesBuilder bytes = new BytesBuilder();
        Arrays.stream(words, at, at + width.words()).forEach(bytes::appendLong);
        int keyBytes = random.nextBoolean() ? Long.BYTES * width.keyWords() : random.nextInt(bytes.length() + 1);
        int valueBytes = random.nextInt(3_000) == 0 ? 600_000 : Long.BYTES * random.nextInt(3);
        context.emit(new Bytes().viewPart(bytes, 0, keyBytes), Bytes.of(new byte[valueBytes]));
    }

    private static LoadedJob payments(int count, int banks) {
        return payments(count, banks, 1);
    }

    private static LoadedJob payments(int count, int banks, int partitions) {
        Random random = new Random(count);
        long[] words = new long[5 * count];
        for (int at = 0; at < words.length; at += 5) {
            words[at] = random.nextLong();
            words[at + 1] = random.nextLong();
            words[at + 2] = (long) random.nextInt(10) << 24;
            words[at + 3] = (long) random.nextInt(banks) << 42 | random.nextInt(banks);
            words[at + 4] = (long) random.nextInt(5) << 60 | random.nextInt(1_000_000_000);
        }
        Plan plan = Plan.map(Tasks.atStart(context -> context.emitAll(PAYMENT.width(), words, count)));
        return Tasks.job(plan.reduce(Tasks.copying().packedAs(PAYMENT)), partitions);
    }

    private static List<Frame> map(LoadedJob job) throws IOException, JobFailure {
        return Tasks.map(job, 0, Tasks.resources(ROOMY, false)).pieces();
    }

    private static int bytesOf(List<Frame> pieces) {
        return pieces.stream().mapToInt(Frame::length).sum();
    }
}
