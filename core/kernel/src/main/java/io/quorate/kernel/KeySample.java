package io.quorate.kernel;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.quorate.api.Bytes;
import io.quorate.api.Counter;
import io.quorate.api.Plan;
import io.quorate.api.SplitMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;

/**
 * Keys that the mapper emits for windows spread over the whole dataset, each as often as its bytes deserve.
 * A {@link SplitMapper} gets {@link WholeSplits} instead. Nothing in it depends on the machine, so every map of a job finds
 * the same ranges.
 */
final class KeySample extends TaskContext {
    private static final int WINDOW_BYTES = 8 * 1024;
    /** If the input is sorted already, a window's keys fall in one range; so it takes many for each. */
    private static final int WINDOWS_PER_PARTITION = 32;

    private static final int MIN_WINDOWS = 512;
    /** Each costs a chunk of 64 KiB, so a process reads about a gibibyte at most. */
    private static final int MAX_WINDOWS = 16_384;

    /**
     * Stripes are few, so their sample has few and long windows. The disks idle while it is taken, and on HDFS a window
     * costs five calls: 512 windows held a cold machine's first map up for 20 s.
     */
    private static final int STRIPE_WINDOW_BYTES = 32 * 1024;

    private static final int WINDOWS_PER_STRIPE = 20;

    private static final int MAX_KEYS = 1 << 17;
    private static final int MAX_HELD_BYTES = 16 << 20;
    /** Keys that are alike for longer than this share a partition. */
    private static final int MAX_KEY_BYTES = 4096;

    private final boolean bySize;
    private List<byte[]> keys = new ArrayList<>();
    private long heldBytes;
    private long bytesPerKey = 1;
    private long bytesToNextKey;

    private KeySample(Task task, boolean bySize) {
        super(task);
        this.bySize = bySize;
    }

    /** Sorted. */
    static List<byte[]> take(Task task, Plan plan, InputFiles dataset, int partitions) throws IOException, JobFailure {
        long count = Math.max(MIN_WINDOWS, Math.min(MAX_WINDOWS, (long) WINDOWS_PER_PARTITION * partitions));
        return take(task, /* bySize= */ true, plan, dataset, partitions, windows(dataset, count, WINDOW_BYTES));
    }

    /** Sorted, and each as often as it is emitted, whatever its size. */
    static List<byte[]> takeByCount(Task task, Plan plan, InputFiles dataset, int stripes)
            throws IOException, JobFailure {
        return take(
                task,
                /* bySize= */ false,
                plan,
                dataset,
                1,
                windows(dataset, (long) WINDOWS_PER_STRIPE * stripes, STRIPE_WINDOW_BYTES));
    }

    private static List<byte[]> take(
            Task task, boolean bySize, Plan plan, InputFiles whole, int partitions, List<Split> windows)
            throws IOException, JobFailure {
        KeySample sample = new KeySample(task, bySize);
        if (task.blame().call(() -> plan.mapper().get() instanceof SplitMapper)) {
            for (Split split : WholeSplits.around(windows, whole)) {
                JobRunner.map(plan, whole, List.of(split), Split::lengthBytes, sample, partitions);
            }
        } else {
            InputFiles dataset =
                    new SampledDataset(whole, windows, task.resources().memoryBytes());
            List<Split> readable = plan.raw() ? windows : joinInCompressedFiles(windows, dataset);
            JobRunner.map(plan, dataset, readable, Split::lengthBytes, sample, partitions);
        }
        sample.keys.sort(Arrays::compareUnsigned);
        return sample.keys;
    }

    /** A compressed file can be read only from its start, so its windows become one that starts there. */
    private static List<Split> joinInCompressedFiles(List<Split> windows, InputFiles dataset) throws IOException {
        List<Split> joined = new ArrayList<>();
        for (Map.Entry<Integer, List<Split>> file : windows.stream()
                .collect(groupingBy(Split::file, TreeMap::new, toList()))
                .entrySet()) {
            if (dataset.file(file.getKey()).isCompressed()) {
                long lengthBytes =
                        file.getValue().stream().mapToLong(Split::lengthBytes).sum();
                joined.add(new Split(file.getKey(), 0, lengthBytes));
            } else {
                joined.addAll(file.getValue());
            }
        }
        return joined;
    }

    /** One window in each equal stretch of the joined files, or all of a small dataset. */
    static List<Split> windows(InputFiles dataset, long count, long windowBytes) {
        // Of files that start at the same place only the last has bytes, and it is the one that stays.
        NavigableMap<Long, Integer> fileStarts = new TreeMap<>();
        long totalBytes = 0;
        for (int file = 0; file < dataset.files(); file++) {
            fileStarts.put(totalBytes, file);
            totalBytes += dataset.lengthBytes(file);
        }
        long stretch = Math.max(windowBytes, totalBytes / count);
        // At even distances, all windows might hit the same spot of equal files. Random's sequence is specified.
        Random random = new Random(0);
        List<Split> windows = new ArrayList<>();
        for (long base = 0; base < totalBytes; base += stretch) {
            long start = (long) (random.nextDouble() * stretch);
            long end = start + windowBytes;
            // A window wraps around its stretch, so that the bytes at the edges are as likely as any.
            addWindow(base, Math.min(totalBytes, base + end - stretch), fileStarts, dataset, windows);
            addWindow(base + start, Math.min(totalBytes, base + Math.min(end, stretch)), fileStarts, dataset, windows);
        }
        return windows;
    }

    private static void addWindow(
            long start, long end, NavigableMap<Long, Integer> fileStarts, InputFiles dataset, List<Split> windows) {
        for (long position = start; position < end; ) {
            Map.Entry<Long, Integer> file = fileStarts.floorEntry(position);
            long offset = position - file.getKey();
            long length = Math.min(end - position, dataset.lengthBytes(file.getValue()) - offset);
            windows.add(new Split(file.getValue(), offset, length));
            position += length;
        }
    }

    /** The file's own maps will fail. A sample that did so would keep all other files from being prepared. */
    @Override
    void onUnreadableFile(JobFailure failure) {}

    /** A sample's counts are discarded. It spans the input of many tasks, so the limit of one does not apply. */
    @Override
    public Counter counter(String name) {
        return amount -> {};
    }

    @Override
    public void emit(Bytes key, Bytes value) {
        checkSize(key, value);
        bytesToNextKey -= bySize ? Records.size(key, value) : 1;
        byte[] copy = null;
        while (bytesToNextKey < 0) {
            if (copy == null) {
                copy = Arrays.copyOfRange(
                        key.array(), key.offset(), key.offset() + Math.min(key.length(), MAX_KEY_BYTES));
            }
            keys.add(copy);
            heldBytes += copy.length;
            if (keys.size() == MAX_KEYS || heldBytes > MAX_HELD_BYTES) {
                halve();
            }
            bytesToNextKey += bytesPerKey;
        }
    }

    private void halve() {
        List<byte[]> kept = new ArrayList<>();
        heldBytes = 0;
        for (int index = 1; index < keys.size(); index += 2) {
            kept.add(keys.get(index));
            heldBytes += keys.get(index).length;
        }
        keys = kept;
        bytesPerKey *= 2;
    }
}
