package io.quorate.bench.rig;

import io.quorate.client.JobRequest;
import io.quorate.transport.Units;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/** What the figures depend on. The defaults are the setting in which the bars are judged, and need 32 cores. */
public final class Setting {
    @Option(names = "--size", description = "Of a night (${DEFAULT-VALUE}). Word count and sort get an eighth.")
    private String size = "16G";

    @Option(names = "--runs", description = "Timed runs of each contender (${DEFAULT-VALUE}).")
    private int runs = 3;

    @Option(names = "--cores", description = "Of each of the four sites, and of a peer (${DEFAULT-VALUE}).")
    private int cores = 8;

    @Option(names = "--seed", description = "Of the data; new every time unless given.")
    private long seed = System.currentTimeMillis() / 1000;

    @Option(
            names = "--work",
            paramLabel = "DIR",
            description = "Where the data is kept meanwhile (${DEFAULT-VALUE}). It needs 2.5 times the size and 2 GiB.")
    private Path work = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--against",
            paramLabel = "CHECKOUT",
            description = "Another built checkout, for the scenario versions.")
    private List<Path> against = new ArrayList<>();

    @Option(
            names = "--peers",
            split = ",",
            paramLabel = "PEER",
            description =
                    "Of hadoop, rdd, sql, packed and floor (all). For a night, name the first four with a keying, as in"
                            + " rdd-by-set or rdd-by-payment.")
    private List<String> peers = new ArrayList<>();

    @Option(
            names = "--nights",
            split = ",",
            paramLabel = "KIND",
            description =
                    "For the scenarios nights, peers and sweep (storm, quarter-end, ordinary). Peers get no storm. A sweep also takes wordcount and sort.")
    private List<String> nights = List.of("storm", "quarter-end", "ordinary");

    @Option(
            names = "--versus",
            paramLabel = "NAME=OPTIONS",
            description = "A lab with more options of lab up, which takes turns with the usual one.")
    private Map<String, String> versus = new LinkedHashMap<>();

    @Option(names = "--skip", paramLabel = "REGEX", description = "The runs with faults that are to be left out.")
    private String skip = "";

    @Option(
            names = "--only",
            paramLabel = "REGEX",
            description =
                    "The runs with faults that are to be made. In a sweep, it must also match the fault-free ones.")
    private String only = ".*";

    @Option(
            names = "--assignments",
            split = ",",
            paramLabel = "HOW",
            description = "For a sweep: of ${COMPLETION-CANDIDATES} (all).")
    private List<Assignment> assignments = List.of(Assignment.values());

    @Option(
            names = "--victims",
            split = ",",
            paramLabel = "SITE",
            description = "For a sweep: of a, b, c, d and busiest, which used most CPU without a fault (busiest).")
    private List<String> victims = List.of("busiest");

    // Shows where a run's time went. Off since it watches the sites while they are timed; what that costs was not
    // measured. Turn it on to explain a figure, not to take one. See journal/stripes.md.
    @Option(names = "--trace", description = "Note with each run when its phases ended, and how busy each site was.")
    private boolean trace;

    @Option(names = "--workers", description = "Machines in each site; 0 is the embedded engine (${DEFAULT-VALUE}).")
    private int workers = 2;

    @Option(names = "--split", description = "The split size for nights, peers and jobs; by default the client's.")
    private Optional<String> split = Optional.empty();

    @Option(
            names = "--touch",
            paramLabel = "SIZE",
            description = "Memory to use once beforehand, since a fresh virtual machine's is slow at first. On an idle"
                    + " one, give two thirds of what it has.")
    private Optional<String> touch = Optional.empty();

    public Optional<Long> touchBytes() {
        return touch.map(Units::bytes);
    }

    public JobRequest shape(JobRequest request) {
        return split.map(text -> request.splitBytes(Units.bytes(text))).orElse(request);
    }

    public boolean skips(String series) {
        return series.matches(skip) || !series.matches(only);
    }

    public List<Assignment> assignments() {
        return assignments;
    }

    public List<String> victims() {
        return victims;
    }

    boolean traces() {
        return trace;
    }

    public long sizeBytes() {
        return Units.bytes(size);
    }

    public int workers() {
        return workers;
    }

    public int runs() {
        return runs;
    }

    public int cores() {
        return cores;
    }

    public long seed() {
        return seed;
    }

    public Path work() {
        return work;
    }

    public List<Path> against() {
        return against;
    }

    public List<String> nights() {
        return nights;
    }

    public Map<String, String> versus() {
        return versus;
    }

    public boolean wants(String peer) {
        return peers.isEmpty() || peers.contains(peer);
    }

    public Path checkout() {
        return Path.of(System.getProperty("quorate.root"));
    }

    String labOptions() {
        return "--pin --workers " + workers + " --cores " + cores;
    }
}
