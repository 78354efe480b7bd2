package io.quorate.bench.rig;

import io.quorate.bench.data.Lines;
import io.quorate.bench.data.Workload;
import io.quorate.lab.command.Home;
import io.quorate.lab.site.LabStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** An input that lies in every site's store, and is no dataset yet. So each command on it can be timed by itself. */
public final class PlacedFiles implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final Sites sites;
    private final Workload workload;
    private final String name;

    public PlacedFiles(Sites sites, Workload workload) throws IOException {
        this.sites = sites;
        this.workload = workload;
        this.name = Sites.datasetOf(workload);
        List<Path> files = Lines.filesIn(workload.folder());
        for (LabStatus.Site site : LabStatus.of(Home.labAt(sites.home())).sites()) {
            Path folder = Files.createDirectories(Path.of(site.storeDir(), name));
            for (Path file : files) {
                Files.createLink(folder.resolve(file.getFileName()), file);
            }
        }
    }

    public double secondsToPrepare() {
        long bytes = workload.sizeBytes();
        return secondsOf(() -> sites.client()
                .prepare(name, sites.request(workload).sharingSites(4).expectedBytes(bytes), PATIENCE)
                .warnings()
                .forEach(System.err::println));
    }

    public double secondsToAdopt() {
        return secondsOf(() -> sites.client().adopt(name, name, PATIENCE));
    }

    private static double secondsOf(Runnable command) {
        long startNanos = System.nanoTime();
        command.run();
        return (System.nanoTime() - startNanos) / 1e9;
    }

    /** Removes the dataset, and the input's own folder too. */
    @Override
    public void close() throws IOException {
        sites.remove(name);
        WorkFolder.delete(workload.folder());
    }
}
