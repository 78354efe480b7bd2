package io.quorate.kernel;

import static io.quorate.kernel.input.DatasetFile.CHUNK_BYTES;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A dataset as one sample reads it. Each window would wait for several round trips, so many are fetched together. */
final class SampledDataset implements InputFiles {
    /** This holds all windows of the stripes' sample. */
    private static final long MOST_HELD_BYTES = 32 << 20;

    private static final int SHARE_OF_MEMORY = 4;

    private final InputFiles dataset;
    private final int mostHeld;
    private final Map<Chunk, Integer> turns = new LinkedHashMap<>();
    private final List<Chunk> expected;

    // The turns of the chunks that were asked for last, and those of them that could be read.
    private int heldFrom;
    private int heldTo;
    private Map<Chunk, byte[]> held = Map.of();

    SampledDataset(InputFiles dataset, List<Split> windows, long memoryBytes) {
        this.dataset = dataset;
        this.mostHeld = (int) (Math.min(MOST_HELD_BYTES, memoryBytes / SHARE_OF_MEMORY) / CHUNK_BYTES);
        for (Split window : windows) {
            // A reader of lines judges the file's head, and starts at the byte before its window.
            turns.putIfAbsent(new Chunk(window.file(), 0), turns.size());
            for (long at = Math.max(0, window.offsetBytes() - 1) / CHUNK_BYTES * CHUNK_BYTES;
                    at < window.offsetBytes() + window.lengthBytes();
                    at += CHUNK_BYTES) {
                turns.putIfAbsent(new Chunk(window.file(), at), turns.size());
            }
        }
        this.expected = List.copyOf(turns.keySet());
    }

    @Override
    public void read(int file, long positionBytes, byte[] target, int offset, int length) throws IOException {
        for (int done = 0; done < length; done += CHUNK_BYTES) {
            byte[] chunk = fetched(new Chunk(file, positionBytes + done));
            if (chunk == null) {
                dataset.read(file, positionBytes + done, target, offset + done, length - done);
                return;
            }
            System.arraycopy(chunk, 0, target, offset + done, Math.min(CHUNK_BYTES, length - done));
        }
    }

    /** Null if it was not expected, or could not be read. */
    private byte[] fetched(Chunk chunk) throws IOException {
        Integer turn = turns.get(chunk);
        if (turn != null && (turn < heldFrom || turn >= heldTo)) {
            heldFrom = turn;
            heldTo = Math.min(expected.size(), turn + mostHeld);
            held = Map.of();
            held = dataset.readTogether(expected.subList(heldFrom, heldTo));
        }
        return held.get(chunk);
    }

    @Override
    public int files() {
        return dataset.files();
    }

    @Override
    public long lengthBytes(int file) {
        return dataset.lengthBytes(file);
    }

    @Override
    public long splitBytes() {
        return dataset.splitBytes();
    }

    @Override
    public String path(int file) {
        return dataset.path(file);
    }

    @Override
    public String datasetName(int file) {
        return dataset.datasetName(file);
    }

    @Override
    public String pathInDataset(int file) {
        return dataset.pathInDataset(file);
    }

    @Override
    public Map<Chunk, byte[]> readTogether(List<Chunk> chunks) throws IOException {
        return dataset.readTogether(chunks);
    }

    @Override
    public SampleExchange samples() {
        return dataset.samples();
    }
}
