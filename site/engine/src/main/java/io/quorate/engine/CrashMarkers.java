package io.quorate.engine;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.TaskBatch;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.OpenJob;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file for each batch that runs inside the engine's own JVM, holding its job's ID and its tasks. What
 * a dead engine leaves behind names the suspects. A marker accuses nobody, so none is synced, and one
 * that cannot be written or read only delays finding the task that kills its JVM.
 */
final class CrashMarkers {
    private static final Logger LOG = LoggerFactory.getLogger(CrashMarkers.class);

    /** One may be an operator's doing. A job's other tasks would each end an engine before the suspects had failed. */
    private static final int DEATHS_TO_SUSPECT_A_JOB = 2;

    private record Marker(String jobId, List<Integer> tasks) {}

    private final Path folder;
    private final String thisEngine = UUID.randomUUID().toString();
    private final Map<Path, Marker> markers = new HashMap<>();

    CrashMarkers(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                List<String> words =
                        Splitter.on(' ').splitToList(new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
                List<Integer> tasks = words.stream()
                        .skip(1)
                        .map(Ints::tryParse)
                        .filter(task -> task != null && task >= 0)
                        .toList();
                markers.put(file, new Marker(words.get(0), tasks));
            }
        }
    }

    /** Those that were running when an engine died, or all of the job's if that has happened too often. */
    List<Integer> suspectsIn(OpenJob job) {
        Map<Path, Marker> left =
                Maps.filterValues(markers, marker -> marker.jobId().equals(job.getJobId()));
        long deadEngines = left.keySet().stream()
                .map(file -> file.getFileName().toString().replaceFirst("-\\d+$", ""))
                .filter(engine -> !engine.equals(thisEngine))
                .distinct()
                .count();
        return deadEngines >= DEATHS_TO_SUSPECT_A_JOB
                ? IntStream.range(0, new Stripes(job.getSpecification()).tasks())
                        .boxed()
                        .toList()
                : left.values().stream()
                        .flatMap(marker -> marker.tasks().stream())
                        .toList();
    }

    void mark(Assignment assignment) {
        TaskBatch taskBatch = assignment.taskBatch();
        if (!taskBatch.isolated()) {
            String tasks = taskBatch.tasks().stream().map(Objects::toString).collect(Collectors.joining(" "));
            markers.put(fileOf(assignment), new Marker(taskBatch.job().id(), taskBatch.tasks()));
            try {
                // A cleaner of temporary files removes the folder while it is empty.
                folder.toFile().mkdirs();
                Files.writeString(fileOf(assignment), taskBatch.job().id() + " " + tasks);
            } catch (IOException e) {
                LOG.warn("Cannot note which tasks are running: {}", e.toString());
            }
        }
    }

    void clear(Assignment assignment) {
        delete(fileOf(assignment));
    }

    void clearJobs(Predicate<String> isClosed) {
        for (Path file : new ArrayList<>(markers.keySet())) {
            if (isClosed.test(markers.get(file).jobId())) {
                delete(file);
            }
        }
    }

    private void delete(Path file) {
        try {
            if (markers.remove(file) != null) {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            LOG.warn("Cannot delete {}: {}", file, e.toString());
        }
    }

    private Path fileOf(Assignment assignment) {
        return folder.resolve(thisEngine + "-" + assignment.id());
    }
}
