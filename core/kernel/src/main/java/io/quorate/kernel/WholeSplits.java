package io.quorate.kernel;

import io.quorate.api.HiddenFiles;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Chooses some of a job's own splits as the sample for a mapper that may rely on where its split starts and ends. */
final class WholeSplits {
    /** Each gets a new mapper, which may load a table when it starts. */
    private static final int MOST_SPLITS = 256;

    /** About what the largest sample of windows reads. */
    private static final long MOST_BYTES = 1L << 30;

    private WholeSplits() {}

    /** Evenly spread over the splits in which the windows start. */
    static List<Split> around(List<Split> windows, InputFiles dataset) throws IOException {
        Map<Split, Long> readBytes = new LinkedHashMap<>();
        int file = -1;
        boolean isCompressed = false;
        for (Split window : windows) {
            if (HiddenFiles.isHidden(dataset.path(window.file()))) {
                continue;
            }
            long fileBytes = dataset.lengthBytes(window.file());
            if (window.file() != file) {
                file = window.file();
                isCompressed =
                        fileBytes > dataset.splitBytes() && dataset.file(file).isCompressed();
            }
            // The first split of a compressed file reads all of it.
            long offset = isCompressed ? 0 : window.offsetBytes() - window.offsetBytes() % dataset.splitBytes();
            Split split = new Split(file, offset, Math.min(dataset.splitBytes(), fileBytes - offset));
            readBytes.put(split, isCompressed ? fileBytes : split.lengthBytes());
        }
        List<Split> all = List.copyOf(readBytes.keySet());
        long totalBytes = readBytes.values().stream().mapToLong(Long::longValue).sum();
        long affordable = totalBytes <= MOST_BYTES ? all.size() : Math.max(1, all.size() * MOST_BYTES / totalBytes);
        int count = (int) Math.min(MOST_SPLITS, affordable);
        return IntStream.range(0, count)
                .mapToObj(index -> all.get((int) ((2L * index + 1) * all.size() / (2L * count))))
                .toList();
    }
}
