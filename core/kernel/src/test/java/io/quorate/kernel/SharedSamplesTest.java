package io.quorate.kernel;

import static io.quorate.kernel.Tasks.copying;
import static io.quorate.kernel.input.DatasetFile.CHUNK_BYTES;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A map cuts its ranges and slices alike, whoever has taken the samples and however their windows were read. */
class SharedSamplesTest {
    private static final InputFiles PLAIN = Tasks.dataset(IntStream.range(0, 100_000)
            .mapToObj(line -> "%019d\n".formatted(line * 7919L % 1_000_003))
            .collect(joining()));

    private final Map<String, byte[]> offered = new HashMap<>();

    /** What one process sees. */
    private final class Watched implements NumberedFiles, SampleExchange {
        final Set<Long> readSingly = new TreeSet<>();
        int readTogether;
        long unreadablePosition = -1;

        @Override
        public int files() {
            return 1;
        }

        @Override
        public long lengthBytes(int file) {
            return PLAIN.lengthBytes(file);
        }

        @Override
        public void read(int file, long positionBytes, byte[] target, int offset, int length) throws IOException {
            readSingly.add(positionBytes);
            PLAIN.read(file, positionBytes, target, offset, length);
        }

        @Override
        public Map<Chunk, byte[]> readTogether(List<Chunk> chunks) throws IOException {
            Map<Chunk, byte[]> read = new HashMap<>();
            for (Chunk chunk : chunks) {
                byte[] bytes = new byte[(int) Math.min(CHUNK_BYTES, lengthBytes(0) - chunk.positionBytes())];
                PLAIN.read(0, chunk.positionBytes(), bytes, 0, bytes.length);
                read.put(chunk, bytes);
                readTogether++;
            }
            read.remove(new Chunk(0, unreadablePosition));
            return read;
        }

        @Override
        public SampleExchange samples() {
            return this;
        }

        @Override
        public Optional<byte[]> await(String sample) {
            return Optional.ofNullable(offered.get(sample));
        }

        @Override
        public void offer(String sample, Optional<byte[]> bounds) {
            offered.put(sample, bounds.orElseThrow());
        }
    }

    @Test
    void aProcessThatIsGivenTheSamplesReadsOnlyItsSplit() throws Exception {
        Watched sampler = new Watched();
        Watched other = new Watched();
        assertThat(cutsOfFirstMap(sampler))
                .hasSize(17)
                .isEqualTo(cutsOfFirstMap(PLAIN))
                .isEqualTo(cutsOfFirstMap(other));

        assertThat(offered).hasSize(2);
        assertThat(other.readTogether).isZero();
        assertThat(other.readSingly).containsExactly(0L);
    }

    @Test
    void aSamplerReadsSinglyOnlyWhatCouldNotBeReadTogether() throws Exception {
        Watched sampler = new Watched();
        sampler.unreadablePosition = 7L * CHUNK_BYTES;
        assertThat(cutsOfFirstMap(sampler)).isEqualTo(cutsOfFirstMap(PLAIN));
        assertThat(sampler.readSingly).containsExactly(0L, sampler.unreadablePosition);
    }

    /** The place and size of each piece, and the map's digest. */
    private static List<Object> cutsOfFirstMap(InputFiles dataset) throws IOException, JobFailure {
        LoadedJob job = Tasks.job(
                Plan.map(() -> (line, context) -> context.emit(line, line))
                        .reduce(copying().partitionedByRange()),
                4);
        Resources resources =
                new Resources(4 << 20, Tasks.SCRATCH, false, FaultHook.NONE, () -> {}, new Slicing(4, 10_000));
        Tasks.Finished map = Tasks.finish(job.map(0, dataset, new Split(0, 0, 30_000), resources));
        List<Object> cuts = new ArrayList<>(List.of(map.outcome().digest()));
        map.pieces().forEach(piece -> cuts.add(List.of(piece.partition(), piece.slice(), piece.length())));
        return cuts;
    }
}
