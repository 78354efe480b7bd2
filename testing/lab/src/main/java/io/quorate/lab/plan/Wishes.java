package io.quorate.lab.plan;

import com.google.common.base.Splitter;
import io.quorate.lab.LabException;
import io.quorate.lab.plan.SitePlan.StoreKind;
import io.quorate.transport.Units;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The options of {@code lab up}. One that is not given keeps its value from the last start, or else its default. */
public final class Wishes {
    @Option(names = "--sites", description = "Number of sites (4).")
    private Optional<Integer> sites = Optional.empty();

    @Option(names = "--faults", description = "f, the number of faulty sites to tolerate (1).")
    private Optional<Integer> faults = Optional.empty();

    @Option(names = "--workers", description = "Spark workers per site; 0 is the embedded engine (0).")
    private Optional<String> workers = Optional.empty();

    @Option(names = "--cores", description = "Cores per site (an even share of the host, and at least 2).")
    private Optional<String> cores = Optional.empty();

    @Option(names = "--heap", description = "Heap of each JVM that runs tasks (sized from the host).")
    private Optional<String> heap = Optional.empty();

    @Option(names = "--store", description = "file or hdfs (file).")
    private Optional<String> store = Optional.empty();

    // Keeps one site's work from slowing another's; by how much was not measured. Off since it needs a core for each of
    // the sites' cores. Turn it on to time a job. See journal/baseline.md.
    @Option(names = "--pin", negatable = true, description = "Give each site cores of its own.")
    private Optional<Boolean> pin = Optional.empty();

    // Shows a leak that is too small for the bound on traffic: one that raised it from 0.08% to 0.38%. Off since its
    // file only grows, by 25 MB a second under a flood (docs/internals/lab.md). Turn it on to check what crosses
    // between sites.
    // See journal/outside-check.md.
    @Option(names = "--tap", negatable = true, description = "Record every message that a site receives from a peer.")
    private Optional<Boolean> tap = Optional.empty();

    @Option(names = "--rtt", description = "Round trip of every link (80ms).")
    private Optional<String> roundTrip = Optional.empty();

    @Option(names = "--bandwidth", description = "Of each direction between two sites (200mbit).")
    private Optional<String> bandwidth = Optional.empty();

    @Option(
            names = "--site",
            paramLabel = "SITE:KEY=VALUE,...",
            description = "One site's own workers, cores, heap or store, such as b:workers=2,store=hdfs.")
    private List<String> overrides = new ArrayList<>();

    @Option(
            names = "--set",
            paramLabel = "[SITE:]KEY=VALUE",
            description = "A key of site.toml, such as timing.scrub=5s. An empty value takes it back.")
    private List<String> settings = new ArrayList<>();

    @Option(
            names = "--spark-home",
            paramLabel = "[SITE:]DIR",
            description = "A provider's Spark for the engine, master and workers (the engine's own).")
    private List<String> sparkHomes = new ArrayList<>();

    @Option(
            names = "--release",
            paramLabel = "CHECKOUT",
            description = "Run the sites from another built checkout (this one).")
    private Optional<Path> release = Optional.empty();

    public Optional<Path> release() {
        return release;
    }

    public static Wishes forWorkers(int workers) {
        Wishes wishes = new Wishes();
        wishes.workers = Optional.of(Integer.toString(workers));
        return wishes;
    }

    public LabPlan toPlan(Optional<LabPlan> last, Host host, Addresses addresses) {
        int siteCount = sites.or(() -> last.map(plan -> plan.sites().size())).orElse(4);
        int tolerated = faults.or(() -> last.map(LabPlan::faults)).orElse(1);
        checkSize(siteCount, tolerated);
        last.ifPresent(plan -> checkSameFederation(plan, siteCount, tolerated));
        boolean pinned = pin.or(() -> last.map(LabPlan::pin)).orElse(false);
        // With one core, a single task that hangs would stop every job at the site.
        int defaultCores = Math.max(pinned ? 1 : 2, host.cores() / siteCount);
        List<String> names = last.map(LabPlan::siteNames)
                .orElseGet(() -> IntStream.range(0, siteCount)
                        .mapToObj(index -> Character.toString('a' + index))
                        .toList());
        List<SitePlan> sitePlans = names.stream()
                .map(name -> applyTo(last.map(plan -> plan.site(name))
                        .orElse(new SitePlan(name, 0, defaultCores, 0, StoreKind.FILE, Map.of()))))
                .toList();
        LabPlan plan = new LabPlan(
                last.map(LabPlan::token).orElseGet(() -> UUID.randomUUID().toString()),
                addresses,
                tolerated,
                roundTrip
                        .map(Units::millis)
                        .or(() -> last.map(LabPlan::roundTripMillis))
                        .orElse(80L),
                bandwidth
                        .map(Units::bitsPerSecond)
                        .or(() -> last.map(LabPlan::bitsPerSecond))
                        .orElse(200_000_000L),
                pinned,
                tap.or(() -> last.map(LabPlan::tap)).orElse(false),
                sitePlans);
        overrides.forEach(each -> plan.site(siteOf(each).orElse(each)));
        settings.forEach(each -> siteOf(each).ifPresent(plan::site));
        sparkHomes.forEach(each -> siteOf(each).ifPresent(plan::site));
        last.ifPresent(old -> checkSameStores(old, plan));
        checkCpus(plan, host);
        return plan;
    }

    private SitePlan applyTo(SitePlan site) {
        Map<String, String> shape = new TreeMap<>();
        workers.ifPresent(value -> shape.put("workers", value));
        cores.ifPresent(value -> shape.put("cores", value));
        heap.ifPresent(value -> shape.put("heap", value));
        store.ifPresent(value -> shape.put("store", value));
        for (String each : addressedTo(site, overrides)) {
            Splitter.on(',').split(each).forEach(pair -> assign(shape, pair));
        }
        Map<String, String> allSettings = new TreeMap<>(site.settings());
        addressedTo(site, settings).forEach(pair -> assign(allSettings, pair));
        for (String folder : addressedTo(site, sparkHomes)) {
            allSettings.put(
                    SitePlan.SPARK_HOME, Path.of(folder).toAbsolutePath().toString());
        }
        allSettings.values().removeIf(String::isEmpty);
        SitePlan result = new SitePlan(
                site.name(),
                take(shape, "workers")
                        .map(text -> number("workers", text, 0, Addresses.MAX_MACHINES))
                        .orElse(site.workers()),
                take(shape, "cores")
                        .map(text -> number("cores", text, 1, 4_096))
                        .orElse(site.cores()),
                take(shape, "heap").map(Units::bytes).orElse(site.heapBytes()),
                take(shape, "store").map(Wishes::storeKind).orElse(site.store()),
                allSettings);
        if (!shape.isEmpty()) {
            throw LabException.usage("--site takes workers, cores, heap and store, not %s", shape.keySet());
        }
        return result;
    }

    private static List<String> addressedTo(SitePlan site, List<String> options) {
        return options.stream()
                .filter(option -> siteOf(option).map(site.name()::equals).orElse(true))
                .map(option -> siteOf(option).isPresent() ? option.substring(2) : option)
                .toList();
    }

    private static Optional<String> siteOf(String option) {
        return option.indexOf(':') == 1 ? Optional.of(option.substring(0, 1)) : Optional.empty();
    }

    private static void assign(Map<String, String> values, String pair) {
        int equals = pair.indexOf('=');
        if (equals < 1) {
            throw LabException.usage("'%s' is not KEY=VALUE", pair);
        }
        values.put(pair.substring(0, equals), pair.substring(equals + 1));
    }

    private static Optional<String> take(Map<String, String> values, String key) {
        return Optional.ofNullable(values.remove(key));
    }

    private static int number(String what, String text, int least, int most) {
        if (!text.matches("\\d{1,9}") || Integer.parseInt(text) < least || Integer.parseInt(text) > most) {
            throw LabException.usage("%s must be from %d to %d, not '%s'", what, least, most, text);
        }
        return Integer.parseInt(text);
    }

    private static StoreKind storeKind(String text) {
        if (!text.equals("file") && !text.equals("hdfs")) {
            throw LabException.usage("the store is file or hdfs, not '%s'", text);
        }
        return StoreKind.valueOf(text.toUpperCase(Locale.ROOT));
    }

    private static void checkSize(int sites, int faults) {
        if (sites < 1 || sites > Addresses.MAX_SITES || faults < 0) {
            throw LabException.usage("a lab has 1 to %d sites, and f is 0 or more", Addresses.MAX_SITES);
        }
        if (sites < 3L * faults + 1) {
            throw LabException.usage(
                    "tolerating %d faulty site(s) takes at least %d sites (3f+1), not %d: with fewer, two groups of"
                            + " sites could bind one job ID to different results. Raise --sites or lower --faults",
                    faults, 3L * faults + 1, sites);
        }
    }

    private static void checkSameFederation(LabPlan last, int sites, int faults) {
        if (sites != last.sites().size() || faults != last.faults()) {
            throw LabException.usage(
                    "this home holds a federation of %d sites with f=%d, which cannot change here; use another home, or `lab add-site`, `retire-site` and `tolerate`",
                    last.sites().size(), last.faults());
        }
    }

    private static void checkSameStores(LabPlan last, LabPlan plan) {
        for (SitePlan old : last.sites()) {
            SitePlan site = plan.site(old.name());
            boolean losesDataNodes = old.store() == StoreKind.HDFS
                    && site.machines().size() < old.machines().size();
            if (site.store() != old.store() || losesDataNodes) {
                throw LabException.usage(
                        "site %s would lose its data with another store or fewer DataNodes; use another home",
                        site.name());
            }
        }
    }

    private static void checkCpus(LabPlan plan, Host host) {
        int wanted = plan.sites().stream().mapToInt(SitePlan::cores).sum();
        if (plan.pin() && wanted > host.cpus().size()) {
            throw LabException.usage(
                    "--pin needs %d cores for these sites, and the host has %d; lower --cores or leave --pin out",
                    wanted, host.cpus().size());
        }
    }
}
