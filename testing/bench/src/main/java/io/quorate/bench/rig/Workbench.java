package io.quorate.bench.rig;

import io.quorate.bench.data.Workload;
import io.quorate.bench.report.Results;
import io.quorate.transport.Units;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What scenarios share: one input at a time, the labs and peers that are running, and the figures so far. */
public final class Workbench {
    private final Setting setting;
    private final Path resultsFile;
    private final Path folder;
    private final Results results;
    private final Map<String, Sites> labs = new LinkedHashMap<>();
    private final Map<String, PeerProcess> peers = new LinkedHashMap<>();
    private final Set<Sites> holders = new HashSet<>();
    private Workload workload;
    private Workload warmed;
    private long workloadSizeBytes;
    private int serial;

    /** Whoever owns the folder ends the labs and peers that are left running in it. */
    public Workbench(Setting setting, Path folder, Results results, Path resultsFile) {
        this.setting = setting;
        this.folder = folder;
        this.results = results;
        this.resultsFile = resultsFile;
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
                holder.remove(Sites.datasetOf(workload));
            }
            holders.clear();
            WorkFolder.delete(workload.folder());
        }
        serial++;
        workloadSizeBytes = sizeBytes;
        log("generating " + Units.describeBytes(sizeBytes) + " of " + name);
        workload = Workload.generate(name, sizeBytes, setting.seed() + serial, folder.resolve(name + "-" + serial));
        log("generated");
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
        Sites sites = emptySites(options);
        if (holders.add(sites)) {
            sites.deliver(workload);
        }
        return sites;
    }

    /** A lab to which the caller delivers the input. */
    public Sites emptySites(String options) throws IOException, InterruptedException {
        if (!labs.containsKey(options)) {
            Path home = folder.resolve("lab-" + ++serial);
            labs.put(
                    options,
                    new Sites(setting, home, (setting.labOptions() + NewerApi.LAB_OPTIONS + " " + options).strip()));
        }
        return labs.get(options);
    }

    /** A new lab of that checkout, holding the current input. The caller discards it. */
    public Version version(Path checkout) throws IOException, InterruptedException {
        return new Version(checkout, folder.resolve("lab-" + ++serial), setting.labOptions(), workload);
    }

    /** Has every site run the current input twice, unless that was done. In service, sites take turns. */
    public void warmAllSites() throws Exception {
        if (!workload.equals(warmed)) {
            warm(sites());
        }
        warmed = workload;
    }

    public void warm(Sites sites) throws Exception {
        for (int run = 0; run < 2; run++) {
            sites.run(workload, request -> request.replicas(4), Sites.Mishap.NONE);
        }
    }

    /** Even an idle lab uses a little of the cores that it shares with the others. */
    public void discard(Sites sites) throws IOException {
        labs.values().remove(sites);
        holders.remove(sites);
        warmed = null;
        sites.close();
        WorkFolder.delete(sites.home());
    }

    public void discardLabs() throws IOException {
        for (Sites sites : List.copyOf(labs.values())) {
            discard(sites);
        }
    }

    public PeerProcess peer(String name) throws IOException {
        if (!peers.containsKey(name)) {
            peers.put(name, new PeerProcess(name, setting, folder.resolve(name)));
        }
        return peers.get(name);
    }

    public void stopPeers() throws IOException {
        for (Map.Entry<String, PeerProcess> peer : peers.entrySet()) {
            peer.getValue().close();
            WorkFolder.delete(folder.resolve(peer.getKey()));
        }
        peers.clear();
    }

    /** Saved at once, so that a failure later loses nothing. */
    public void note(String series, String measure, double value) throws IOException {
        log("%s %s %.3f".formatted(series, measure, value));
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
        if (setting.traces()) {
            results.remark(series + ": " + sample.trace());
        }
    }

    private static void log(String line) {
        System.err.printf("%tT %s%n", System.currentTimeMillis(), line);
    }
}
