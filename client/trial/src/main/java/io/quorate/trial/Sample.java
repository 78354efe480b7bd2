package io.quorate.trial;

import io.quorate.api.HiddenFiles;
import io.quorate.kernel.InputFiles;
import io.quorate.kernel.SampleExchange;
import io.quorate.kernel.Split;
import io.quorate.kernel.input.DatasetFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Local files as a job's input, and splits spread evenly over each of its datasets. */
final class Sample implements InputFiles {
    private final List<String> datasets = new ArrayList<>();
    private final List<String> pathsInDatasets = new ArrayList<>();
    private final List<String> names = new ArrayList<>();
    private final List<Path> paths = new ArrayList<>();
    private final long[] lengths;
    private long splitBytes = Long.MAX_VALUE;

    /** @param inputs the files of each dataset, in the job's order */
    Sample(Map<String, SortedMap<String, Path>> inputs) throws IOException {
        inputs.forEach((dataset, files) -> files.forEach((path, file) -> {
            datasets.add(dataset);
            pathsInDatasets.add(path);
            names.add(inputs.size() == 1 ? path : dataset + "/" + path);
            paths.add(file);
        }));
        lengths = new long[paths.size()];
        for (int file = 0; file < lengths.length; file++) {
            lengths[file] = Files.size(paths.get(file));
        }
    }

    /** By their paths in a dataset. It fails rather than leave one out, such as a link whose target is away. */
    static SortedMap<String, Path> filesUnder(Path input) throws IOException {
        Path root = Files.isDirectory(input) ? input : input.toAbsolutePath().getParent();
        SortedMap<String, Path> files = new TreeMap<>();
        try (Stream<Path> all = Files.walk(input.toAbsolutePath(), FileVisitOption.FOLLOW_LINKS)) {
            for (Path file : all.filter(entry -> !Files.isDirectory(entry)).toList()) {
                if (!Files.isRegularFile(file)) {
                    throw new IOException(
                            file + " is neither a file nor a folder, nor a link to one; mend it or remove it");
                }
                if (files.put(root.toAbsolutePath().relativize(file).toString(), file) != null) {
                    throw new IOException(
                            "the name of " + file + " is not text in this locale; rename it, or set LC_ALL");
                }
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        return files;
    }

    /** They include the start of a file of each kind that is not text, so that a trial refuses what the sites would. */
    List<Split> splits(long splitBytes, long sampleBytes) throws IOException {
        this.splitBytes = splitBytes;
        List<Split> splits = new ArrayList<>();
        for (String dataset : new LinkedHashSet<>(datasets)) {
            splits.addAll(splitsOf(dataset, sampleBytes));
        }
        return splits;
    }

    /** Each dataset has a sample of its own, so that a small table is whole beside a large one. */
    private List<Split> splitsOf(String dataset, long sampleBytes) throws IOException {
        List<Split> all = new ArrayList<>();
        Map<String, Split> binary = new TreeMap<>();
        long totalBytes = 0;
        for (int file = 0; file < lengths.length; file++) {
            if (!datasets.get(file).equals(dataset) || HiddenFiles.isHidden(names.get(file))) {
                continue;
            }
            DatasetFile stored = file(file);
            Split first = new Split(file, 0, Math.min(splitBytes, lengths[file]));
            stored.problemInHead().ifPresent(problem -> binary.putIfAbsent(problem, first));
            // Only the first split of a compressed file has records.
            long end = stored.isCompressed() ? 0 : lengths[file];
            for (long offset = 0; offset == 0 || offset < end; offset += splitBytes) {
                all.add(new Split(file, offset, Math.min(splitBytes, lengths[file] - offset)));
            }
            totalBytes += lengths[file];
        }
        int wanted = (int) Math.min(all.size(), Math.ceil((double) all.size() * sampleBytes / Math.max(1, totalBytes)));
        Stream<Split> spread =
                IntStream.range(0, wanted).mapToObj(index -> all.get((int) ((long) index * all.size() / wanted)));
        return Stream.concat(spread, binary.values().stream()).distinct().toList();
    }

    /** Of all files but the hidden ones. */
    long readableBytes() {
        return IntStream.range(0, lengths.length)
                .filter(file -> !HiddenFiles.isHidden(names.get(file)))
                .mapToLong(file -> lengths[file])
                .sum();
    }

    Optional<String> describeHiddenFiles() {
        SortedMap<String, Long> lengthsByPath = new TreeMap<>();
        IntStream.range(0, lengths.length).forEach(file -> lengthsByPath.put(names.get(file), lengths[file]));
        return HiddenFiles.describe(lengthsByPath);
    }

    @Override
    public int files() {
        return names.size();
    }

    @Override
    public long lengthBytes(int file) {
        return lengths[file];
    }

    /** As last given to {@link #splits}. */
    @Override
    public long splitBytes() {
        return splitBytes;
    }

    @Override
    public String path(int file) {
        return names.get(file);
    }

    @Override
    public String datasetName(int file) {
        return datasets.get(file);
    }

    @Override
    public String pathInDataset(int file) {
        return pathsInDatasets.get(file);
    }

    @Override
    public void read(int file, long positionBytes, byte[] target, int offset, int length) throws IOException {
        try (RandomAccessFile open = new RandomAccessFile(paths.get(file).toFile(), "r")) {
            open.seek(positionBytes);
            open.readFully(target, offset, length);
        }
    }

    @Override
    public Map<Chunk, byte[]> readTogether(List<Chunk> chunks) {
        return Map.of();
    }

    @Override
    public SampleExchange samples() {
        return SampleExchange.NONE;
    }
}
