package io.quorate.jobs;

import io.quorate.api.Bytes;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.simd.LoopChoice;
import io.quorate.generator.Night;
import io.quorate.generator.NightFile;
import io.quorate.generator.NightKind;
import io.quorate.kernel.FaultHook;
import io.quorate.kernel.Frame;
import io.quorate.kernel.FrameSource;
import io.quorate.kernel.LoadedJob;
import io.quorate.kernel.Resources;
import io.quorate.kernel.SetAside;
import io.quorate.kernel.Split;
import io.quorate.kernel.TaskOutcome;
import io.quorate.kernel.TaskOutput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Measures one site's share of a night in the kernel alone and in memory: a scan that maps three of six stripes and sets
 * the others aside, its first reduces, and the maps of a takeover. With a thread on every core, the tasks contend for
 * caches and memory as they do at a site. See journal/packed-records.md.
 */
final class KernelCosts {
    private static final Resources RESOURCES =
            new Resources(1L << 30, Path.of(System.getProperty("java.io.tmpdir")), false, FaultHook.NONE, () -> {});

    private static final int STORE_PAGE_BYTES = 16 << 20;

    private final Map<String, List<Double>> costs = new LinkedHashMap<>();
    private final LoadedJob job;
    private final int rounds;
    private final boolean isStriped;
    private final LocalRun.MemoryDataset night;
    private final double gigabytes;
    private final List<Core> cores;
    private final ExecutorService threads;

    /** They stand for the exchange, and are reused so that no garbage is measured. */
    private final Queue<byte[]> freePages = new ConcurrentLinkedQueue<>();

    private final LongAdder digests = new LongAdder();
    private final LongAdder canonicalBytes = new LongAdder();

    private KernelCosts(Job code, List<byte[]> files, int partitions, int coreCount) {
        Plan plan = code.plan(new Parameters(Map.of()));
        isStriped = code instanceof Settlement;
        rounds = plan.partitions(partitions).size();
        job = new LoadedJob(plan, plan.partitions(partitions), isStriped ? 6 : 1, Map.of());
        night = new LocalRun.MemoryDataset(files);
        gigabytes = files.stream().mapToLong(file -> file.length).sum() / 1e9;
        cores = IntStream.range(0, coreCount).mapToObj(core -> new Core()).toList();
        threads = Executors.newFixedThreadPool(coreCount);
    }

    /**
     * The arguments: settlement, sort or wordcount; the kind of night; its MiB; its seed; a map's KiB; a stripe's partitions;
     * runs; threads.
     */
    public static void main(String[] arguments) throws Exception {
        Job code = Map.of("settlement", new Settlement(), "sort", new Sort(), "wordcount", new WordCount())
                .get(arguments[0]);
        List<byte[]> files = Night.of(
                        NightKind.parse(arguments[1]),
                        Long.parseLong(arguments[2]) << 20,
                        Long.parseLong(arguments[3]),
                        Long.parseLong(arguments[4]) << 10)
                .files()
                .parallelStream()
                .map(KernelCosts::textOf)
                .sorted(Comparator.comparingInt(text -> -text.length))
                .toList();
        LoopChoice.choose();
        KernelCosts costs =
                new KernelCosts(code, files, Integer.parseInt(arguments[5]), Integer.parseInt(arguments[7]));
        String summary = "";
        for (int run = 0; run < Integer.parseInt(arguments[6]); run++) {
            summary = costs.run();
        }
        costs.threads.shutdown();
        costs.costs.forEach((phase, values) -> System.out.printf(
                "%s %.3f  ", phase, values.stream().sorted().toList().get((values.size() - 1) / 2)));
        System.out.println(summary);
    }

    private static byte[] textOf(NightFile file) {
        try {
            ByteArrayOutputStream text = new ByteArrayOutputStream();
            file.writeTo(text);
            return text.toByteArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String run() throws Exception {
        cores.forEach(Core::clear);
        digests.reset();
        canonicalBytes.reset();
        List<Integer> own = isStriped ? List.of(1, 3, 5) : List.of(0);
        List<List<Frame>> mapped = listForEachFile();
        List<List<Frame>> aside = listForEachFile();
        share(night.files(), (core, file) -> {
            SetAside others = new SetAside(
                    isStriped ? List.of(0, 2, 4) : List.of(),
                    piece -> aside.get(file).add(core.keep(piece)));
            List<Split> whole = List.of(new Split(file, 0, night.lengthBytes(file)));
            TaskOutput output = job.map(file, night, whole, own, others, RESOURCES);
            core.charge("scan");
            mapped.get(file).addAll(core.drain(output));
            core.charge("seal");
        });
        String sizes = "segments %.1f%% of their records, set aside %.1f MB a GB"
                .formatted(100.0 * bytesOf(mapped) / canonicalBytes.sum(), bytesOf(aside) / gigabytes / 1e6);
        List<List<Frame>> partitions = List.copyOf(mapped.stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(Frame::partition))
                .values());
        share(partitions.size(), (core, index) -> {
            int partition = partitions.get(index).get(0).partition();
            FrameSource input = sourceOf(partitions.get(index));
            if (rounds > 1) {
                core.drain(job.reduce(0, 1, partition, input, night, RESOURCES));
            } else {
                note(job.reduceLast(partition, input, OutputStream.nullOutputStream(), RESOURCES));
            }
            core.charge("reduce");
        });
        record("all", "scan", "seal", "reduce");
        List.of("scan", "seal", "reduce").forEach(phase -> record(phase, phase));
        share(isStriped ? night.files() : 0, (core, file) -> {
            List<Frame> pieces = aside.get(file).stream()
                    .filter(piece -> piece.partition() == 2)
                    .toList();
            core.drain(job.mapSetAside(file, List.of(2), sourceOf(pieces), RESOURCES));
            core.charge("takeover");
        });
        record("takeover", "takeover");
        return "core-s a GB; %s; digests %016x".formatted(sizes, digests.sum());
    }

    private List<List<Frame>> listForEachFile() {
        return IntStream.range(0, night.files())
                .<List<Frame>>mapToObj(file -> new ArrayList<>())
                .toList();
    }

    private interface Step {
        void run(Core core, int task) throws Exception;
    }

    private void share(int tasks, Step step) throws Exception {
        AtomicInteger next = new AtomicInteger();
        List<Callable<Void>> loops = new ArrayList<>();
        for (Core core : cores) {
            loops.add(() -> {
                core.lastNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                for (int task = next.getAndIncrement(); task < tasks; task = next.getAndIncrement()) {
                    step.run(core, task);
                }
                return null;
            });
        }
        for (Future<Void> loop : threads.invokeAll(loops)) {
            loop.get();
        }
    }

    private void record(String name, String... phases) {
        long nanos = 0;
        for (String phase : phases) {
            nanos += cores.stream()
                    .mapToLong(core -> core.nanos.getOrDefault(phase, 0L))
                    .sum();
        }
        costs.computeIfAbsent(name, unused -> new ArrayList<>()).add(nanos / 1e9 / gigabytes);
    }

    private void note(TaskOutcome outcome) {
        digests.add(Bytes.of(outcome.digest().toArray()).hash());
        canonicalBytes.add(outcome.outputBytes());
    }

    private final class Core {
        private final Map<String, Long> nanos = new LinkedHashMap<>();
        private final Deque<byte[]> pages = new ArrayDeque<>();
        private int storedBytes;
        private long lastNanos;

        void clear() {
            nanos.clear();
            freePages.addAll(pages);
            pages.clear();
        }

        void charge(String phase) {
            long now = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            nanos.merge(phase, now - lastNanos, Long::sum);
            lastNanos = now;
        }

        List<Frame> drain(TaskOutput output) throws Exception {
            List<Frame> pieces = new ArrayList<>();
            try (output) {
                for (Frame piece = output.next(); piece != null; piece = output.next()) {
                    pieces.add(keep(piece));
                }
                output.outcomes().forEach(KernelCosts.this::note);
            }
            return pieces;
        }

        Frame keep(Frame piece) {
            if (pages.isEmpty() || storedBytes + piece.length() > STORE_PAGE_BYTES) {
                byte[] free = freePages.poll();
                pages.push(free == null ? new byte[STORE_PAGE_BYTES] : free);
                storedBytes = 0;
            }
            System.arraycopy(piece.bytes(), piece.offset(), pages.peek(), storedBytes, piece.length());
            storedBytes += piece.length();
            return piece.at(pages.peek(), storedBytes - piece.length());
        }
    }

    private static FrameSource sourceOf(List<Frame> pieces) {
        Iterator<Frame> each = pieces.iterator();
        return () -> each.hasNext() ? each.next() : null;
    }

    private static long bytesOf(List<List<Frame>> pieces) {
        return pieces.stream().flatMap(List::stream).mapToLong(Frame::length).sum();
    }
}
