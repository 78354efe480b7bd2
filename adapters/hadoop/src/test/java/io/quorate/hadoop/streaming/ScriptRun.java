package io.quorate.hadoop.streaming;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.kernel.FaultHook;
import io.quorate.kernel.Frame;
import io.quorate.kernel.InputFiles;
import io.quorate.kernel.JobFailure;
import io.quorate.kernel.LoadedJob;
import io.quorate.kernel.Resources;
import io.quorate.kernel.SampleExchange;
import io.quorate.kernel.Split;
import io.quorate.kernel.TaskOutput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Runs a streaming job once on the kernel. */
final class ScriptRun implements InputFiles {
    final Map<String, Long> counters = new TreeMap<>();
    int splitBytes = Integer.MAX_VALUE;
    int lengthsAsked;

    private final Path folder;
    private final Resources resources;
    private final List<String> names = new ArrayList<>();
    private final Map<String, String> parameters = new TreeMap<>();
    private final Map<String, Path> shipped = new TreeMap<>();

    ScriptRun(Path folder) throws IOException {
        this.folder = folder;
        this.resources = new Resources(
                16 << 20, Files.createDirectory(folder.resolve("scratch")), false, FaultHook.NONE, () -> {});
    }

    ScriptRun input(String name, String text) throws IOException {
        if (!names.contains(name)) {
            names.add(name);
        }
        Files.writeString(pathOf(name), text);
        return this;
    }

    Path pathOf(String name) {
        return folder.resolve("input-" + names.indexOf(name));
    }

    ScriptRun with(String name, String value) {
        parameters.put(name, value);
        return this;
    }

    ScriptRun ship(String name, String text) throws IOException {
        shipped.put(name, Files.writeString(folder.resolve("shipped-" + shipped.size()), text));
        return with(StreamingJob.FILES, String.join(",", shipped.keySet()));
    }

    /** The parts, joined. */
    String result(String mapper, String reducer) throws IOException, JobFailure {
        with(StreamingJob.MAPPER, mapper).with(StreamingJob.REDUCER, reducer);
        Plan plan = new StreamingJob().plan(new Parameters(parameters));
        LoadedJob job = new LoadedJob(plan, plan.partitions(1), shipped);
        List<Frame> pieces = new ArrayList<>();
        int task = 0;
        for (int file = 0; file < files(); file++) {
            for (long offset = 0; offset == 0 || offset < lengthBytes(file); offset += splitBytes) {
                try (TaskOutput output = job.map(task++, this, new Split(file, offset, splitBytes), resources)) {
                    for (Frame piece = output.next(); piece != null; piece = output.next()) {
                        pieces.add(new Frame(piece.task(), piece.partition(), piece.toArray(), 0, piece.length()));
                    }
                    output.outcome().counters().forEach((name, value) -> counters.merge(name, value, Long::sum));
                }
            }
        }
        ByteArrayOutputStream parts = new ByteArrayOutputStream();
        for (int partition = 0; partition < plan.partitions(1).get(0); partition++) {
            int wanted = partition;
            Iterator<Frame> input =
                    pieces.stream().filter(piece -> piece.partition() == wanted).iterator();
            job.reduceLast(partition, () -> input.hasNext() ? input.next() : null, parts, resources)
                    .counters()
                    .forEach((name, value) -> counters.merge(name, value, Long::sum));
        }
        return parts.toString(UTF_8);
    }

    /** Runs one map task that has a split for each file. */
    void mapAllInOneTask(String mapper) throws IOException, JobFailure {
        Plan plan = new StreamingJob().plan(new Parameters(with(StreamingJob.MAPPER, mapper).parameters));
        List<Split> splits = IntStream.range(0, files())
                .mapToObj(file -> new Split(file, 0, splitBytes))
                .toList();
        new LoadedJob(plan, plan.partitions(1), shipped)
                .map(0, this, splits, List.of(0), resources)
                .close();
    }

    @Override
    public int files() {
        return names.size();
    }

    @Override
    public long splitBytes() {
        return splitBytes;
    }

    @Override
    public String path(int file) {
        return names.get(file);
    }

    @Override
    public long lengthBytes(int file) {
        lengthsAsked++;
        return pathOf(path(file)).toFile().length();
    }

    @Override
    public void read(int file, long positionBytes, byte[] target, int offset, int length) throws IOException {
        System.arraycopy(Files.readAllBytes(pathOf(path(file))), (int) positionBytes, target, offset, length);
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
    public Map<Chunk, byte[]> readTogether(List<Chunk> chunks) {
        return Map.of();
    }

    @Override
    public SampleExchange samples() {
        return SampleExchange.NONE;
    }
}
