package io.quorate.bench.rig;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.quorate.bench.data.Workload;
import io.quorate.bench.report.Results;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** What scenarios share: one input at a time, the labs and peers that are running, and the figures so far. */
public final class Workbench implements AutoCloseable {
    private final Setting setting;
    private final Path resultsFile;
    private final Path folder;
    private final Results results = new Results();
    private final Map<String, Sites> labs = new LinkedHashMap<>();
    private final Map<String, PeerProcess> peers = new LinkedHashMap<>();
    private final Set<Sites> holders = new HashSet<>();
    private Workload workload;
    private Workload warmed;
    private long workloadSizeBytes;
    private int serial;
    private boolean failed = true;

    public Workbench(Setting setting, Path resultsFile) throws IOException {
        this.setting = setting;
        this.resultsFile = resultsFile;
        this.folder =
                Files.createTempDirectory(setting.work(), "quorate-bench-").toRealPath();
        System.err.println("seed " + setting.seed() + ", in " + folder);
    }

    public Setting setting() {
        return setting;
    }

    public Results results() {
        return results;
    }

    /** Replaces the last input, unless it is this one. */
    public Workload workload(String name, long sizeBytes) throws IOException {
        if (workload != null && workload.name().equals(name) && workloadSizeBytes == sizeBytes) {
            return workload;
        }
        if (workload != null) {
            for (Sites holder : holders) {
                holder.remove(workload);
            }
            holders.clear();
            delete(workload.folder());
        }
        serial++;
        workloadSizeBytes = sizeBytes;
        workload = Workload.generate(name, sizeBytes, setting.seed() + serial, folder.resolve(name + "-" + serial));
        return workload;
    }

    public Workload ordinaryNight() throws IOException {
        return workload("ordinary", setting.sizeBytes());
    }

    /** The lab of the standard setting, holding the current input. */
    public Sites sites() throws IOException, InterruptedException {
        return sites("");
    }

    public Sites sites(String options) throws IOException, InterruptedException {
        if (!labs.containsKey(options)) {
            Path home = folder.resolve("lab-" + ++serial);
            labs.put(options, new Sites(setting.checkout(), home, (setting.labOptions() + " " + options).strip()));
        }
        Sites sites = labs.get(options);
        if (holders.add(sites)) {
            sites.deliver(workload);
        }
        return sites;
    }

    /** A new lab of that checkout, holding the current input. The caller closes it. */
    public Version version(Path checkout) throws IOException, InterruptedException {
        return new Version(checkout, folder.resolve("lab-" + ++serial), setting.labOptions(), workload);
    }

    /** Has every site run the current input twice, unless that was done. In service, sites take turns. */
    public void warmAllSites() throws Exception {
        Sites sites = sites();
        for (int run = 0; !workload.equals(warmed) && run < 2; run++) {
            sites.run(workload, request -> request.replicas(4), Sites.Mishap.NONE);
        }
        warmed = workload;
    }

    /** Even an idle lab uses a little of the cores that it shares with the others. */
    public void discard(Sites sites) throws IOException {
        labs.values().remove(sites);
        holders.remove(sites);
        sites.close();
        delete(sites.home());
    }

    public PeerProcess peer(String name) throws IOException {
        if (!peers.containsKey(name)) {
            peers.put(name, new PeerProcess(name, setting, folder.resolve(name)));
        }
        return peers.get(name);
    }

    public void stopPeers() {
        peers.values().forEach(PeerProcess::close);
        peers.clear();
    }

    /** Saved at once, so that a failure later loses nothing. */
    public void note(String series, String measure, double value) throws IOException {
        System.err.printf("%tT %s %s %.3f%n", System.currentTimeMillis(), series, measure, value);
        results.add(series, measure, value);
        results.write(resultsFile);
    }

    public void note(String series, Cost cost) throws IOException {
        note(series, Results.SECONDS, cost.seconds());
        note(series, Results.CPU, cost.coreSecondsPerGigabyte());
    }

    public void note(String series, Sample sample) throws IOException {
        note(series, Results.SECONDS, sample.seconds());
        note(series, Results.CPU, sample.coreSecondsPerGigabyte());
    }

    /** Adds what tells how much was run again, and what crossed the links. */
    public void noteInFull(String series, Sample sample) throws IOException {
        note(series, sample);
        note(series, Results.ATTEMPTS, sample.attemptsPerTask());
        note(series, Results.LINKS, sample.linkPercent());
    }

    /** Until this is called, closing leaves the logs and the data for inspection. */
    public void succeeded() {
        failed = false;
    }

    @Override
    public void close() throws IOException {
        stopPeers();
        for (Sites sites : labs.values()) {
            sites.close();
        }
        if (!failed) {
            delete(folder);
        }
    }

    static void delete(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
