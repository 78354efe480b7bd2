package io.quorate.hadoop.driver;

import io.quorate.hadoop.launch.Backend;
import io.quorate.hadoop.launch.Program;
import io.quorate.hadoop.launch.Step;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.util.ConfigUtil;

/** One run of a driver. Hadoop makes its plug-ins by reflection, so they find this in a static field. Thread-safe. */
public final class Session {
    private static volatile Session current;

    final Program program;
    private final Backend backend;
    private final Map<String, NavigableMap<String, Long>> datasets = new ConcurrentHashMap<>();
    private final Map<Path, Integer> stepsByOutput = new HashMap<>();
    private final Set<Path> outputsOfMaps = ConcurrentHashMap.newKeySet();
    private int steps;

    private Session(Program program, Backend backend) {
        this.program = program;
        this.backend = backend;
    }

    /** The launcher calls this, once for each class loader. */
    public static void open(Program program, Backend backend) {
        ConfigUtil.loadResources();
        Configuration.addDefaultResource("quorate-driver.xml");
        current = new Session(program, backend);
    }

    static Session current() {
        return current;
    }

    /** Takes no lock, since Hadoop may list files on other threads while a job is translated. */
    Optional<NavigableMap<String, Long>> filesOf(String dataset) {
        return Optional.ofNullable(datasets.computeIfAbsent(
                dataset, name -> backend.filesOf(name).map(TreeMap::new).orElse(null)));
    }

    /** Which of this driver's jobs last wrote the folder. */
    synchronized Optional<Integer> stepThatWrote(Path folder) {
        return Optional.ofNullable(stepsByOutput.get(folder));
    }

    /** Whether a job without reducers last wrote the folder. Takes no lock, as {@link #filesOf} does not. */
    boolean isOutputOfMaps(Path folder) {
        return folder != null && outputsOfMaps.contains(folder.normalize());
    }

    /** One at a time, so that a repeated command gives its jobs the same numbers. */
    synchronized Backend.Result run(JobConf job) throws IOException {
        try {
            Step step = new Translation(this, job).step(++steps);
            Backend.Result result = backend.run(step);
            if (step.output().orElse(null) instanceof Step.Folder folder) {
                stepsByOutput.put(folder.path(), step.number());
                outputsOfMaps.remove(folder.path());
                if (job.getNumReduceTasks() == 0) {
                    outputsOfMaps.add(folder.path());
                }
            }
            return result;
        } catch (Unsupported e) {
            throw refuse(e.getMessage());
        }
    }

    IOException refuse(String what) {
        String reason = what + " is not supported; see docs/hadoop.md";
        backend.refuse(reason);
        return new IOException(reason);
    }

    IOException refuseInput(IOException problem) {
        backend.refuse(problem.getMessage());
        return problem;
    }
}
