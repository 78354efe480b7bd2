package io.quorate.engine.spark;

import static com.google.common.base.Preconditions.checkState;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Context;
import io.quorate.api.Mapper;
import io.quorate.api.Plan;
import io.quorate.api.Reducer;
import io.quorate.api.Round;
import io.quorate.api.Values;
import io.quorate.engine.shuffle.Gatherer;
import io.quorate.engine.shuffle.ShuffleFile;
import io.quorate.engine.work.Edition.Source;
import io.quorate.engine.work.Machine;
import io.quorate.kernel.Dataset;
import io.quorate.kernel.Digest;
import io.quorate.kernel.LoadedJob;
import io.quorate.kernel.Piece;
import io.quorate.kernel.Resources;
import io.quorate.kernel.Split;
import io.quorate.kernel.Tamper;
import io.quorate.kernel.TaskOutput;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;

/**
 * Measures one reduce that fetches the same records in few blocks or in many, through Spark's transfer service on the
 * loopback. One process is the reader and every holder. See docs/scale.md.
 */
final class ReduceCosts {
    // 230 MB of records that are shaped like the settlement job's, as in the runs on separate machines.
    private static final int RECORDS = 5_500_000;
    private static final long FETCH_BYTES = 192L << 20;
    private static final long KERNEL_BYTES = 1L << 30;
    private static final int WARMING_RUNS = 3;
    private static final int RUNS = 7;

    private record Shape(String name, int job, List<Source> sources, List<long[]> runs) {}

    private final SparkBlocks blocks = SparkBlocks.ifReady().orElseThrow();
    private final AtomicLong emitted = new AtomicLong();
    private final Set<Digest> results = new HashSet<>();
    private final Resources resources;
    private final LoadedJob job;
    private int serial;
    private long lastBundle;

    private ReduceCosts(Path scratch) {
        resources = new Resources(KERNEL_BYTES, scratch, false, Tamper.NONE, () -> {});
        Plan plan = Plan.map(this::payments).reduce(Round.of(Checksum::new));
        job = new LoadedJob(plan, plan.partitions(1), Map.of());
    }

    /** The arguments are an empty folder, and shapes such as 3812/249, for so many blocks on so many holders. */
    public static void main(String[] arguments) throws Exception {
        SparkContext spark = new SparkContext(new SparkConf()
                .setAppName("reduce-costs")
                .setMaster("local[1]")
                .set("spark.local.dir", arguments[0])
                .set("spark.driver.host", "127.0.0.1")
                .set("spark.driver.bindAddress", "127.0.0.1")
                .set("spark.authenticate", "true")
                .set("spark.ui.enabled", "false")
                .set("spark.shuffle.io.maxRetries", "0")
                .set("spark.shuffle.manager", SheafShuffleManager.class.getName()));
        try {
            new ReduceCosts(Path.of(arguments[0])).measure(List.of(arguments).subList(1, arguments.length));
        } finally {
            spark.stop();
        }
    }

    private List<Source> map(int maps, int holders) throws Exception {
        serial++;
        emitted.set(0);
        List<Source> sources = new ArrayList<>();
        for (int task = 0; task < maps; task++) {
            long lines = (long) RECORDS * (task + 1) / maps - emitted.get();
            try (ShuffleFile file = new ShuffleFile(blocks, serial, ++lastBundle, 1, 1, FETCH_BYTES);
                    TaskOutput output = job.map(task, new EmptyLines(lines), new Split(0, 0, lines), resources)) {
                for (Piece piece = output.next(); piece != null; piece = output.next()) {
                    file.accept(piece);
                }
                file.publish();
            }
            String name = "m" + task * holders / maps;
            sources.add(
                    new Source(new Machine(name, name, blocks.host(), blocks.port(), 1), lastBundle, List.of(task)));
        }
        return sources;
    }

    /** The shapes take turns, so that other work on the host disturbs them alike. */
    private void measure(List<String> names) throws Exception {
        List<Shape> shapes = new ArrayList<>();
        for (String name : names) {
            String[] numbers = name.split("/", 2);
            List<Source> sources = map(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
            shapes.add(new Shape(name, serial, sources, new ArrayList<>()));
        }
        for (int run = 0; run < WARMING_RUNS + RUNS; run++) {
            for (Shape shape : shapes) {
                shape.runs().add(reduce(shape));
            }
        }
        checkState(results.size() == 1, "the shapes gave different results");
        for (Shape shape : shapes) {
            List<long[]> runs = shape.runs();
            System.out.printf(
                    "%-9s core-ms: process %4d, task %4d, fetching %4d, serving %4d; %4d MB allocated%n",
                    shape.name(), median(runs, 0), median(runs, 1), median(runs, 2), median(runs, 3), median(runs, 4));
        }
    }

    private long[] reduce(Shape shape) throws Exception {
        long[] before = readMeters();
        try (Gatherer input = new Gatherer(blocks, shape.job(), shape.sources(), 0, FETCH_BYTES, holder -> true)) {
            results.add(job.reduceLast(0, input, OutputStream.nullOutputStream(), resources)
                    .digest());
        }
        long[] after = readMeters();
        Arrays.setAll(after, meter -> after[meter] - before[meter]);
        return after;
    }

    /** In millions. */
    private static long median(List<long[]> runs, int meter) {
        return runs.stream()
                        .skip(WARMING_RUNS)
                        .mapToLong(run -> run[meter])
                        .sorted()
                        .toArray()[RUNS / 2]
                / 1_000_000;
    }

    private static long[] readMeters() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        return new long[] {
            ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime(),
            threads.getCurrentThreadCpuTime(),
            cpuNanosOf("shuffle-client") + cpuNanosOf("fetch-"),
            cpuNanosOf("shuffle-server"),
            Arrays.stream(threads.getThreadAllocatedBytes(threads.getAllThreadIds()))
                    .sum()
        };
    }

    private static long cpuNanosOf(String prefix) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith(prefix))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
                .sum();
    }

    /** Each key comes twice, from maps that are far apart. */
    private Mapper payments() {
        BytesBuilder key = new BytesBuilder();
        BytesBuilder value = new BytesBuilder();
        return (line, context) -> {
            long report = emitted.getAndIncrement();
            SplittableRandom payment = new SplittableRandom(report % (RECORDS / 2));
            key.clear();
            IntStream.range(0, 4).forEach(word -> key.appendLong(payment.nextLong()));
            context.emit(key, value.clear().appendLong(report));
        };
    }

    /** Depends on the order of keys and values, and costs next to nothing. */
    private static final class Checksum implements Reducer {
        private long sum;

        @Override
        public void reduce(Bytes key, Values values, Context context) {
            while (values.next()) {
                sum = 31 * sum + values.value().longAt(0);
            }
        }

        @Override
        public void finish(Context context) {
            context.emit(new BytesBuilder().appendDecimal(sum), new Bytes());
        }
    }

    private record EmptyLines(long lines) implements Dataset {
        @Override
        public int files() {
            return 1;
        }

        @Override
        public long lengthBytes(int file) {
            return lines;
        }

        @Override
        public void read(int file, long positionBytes, byte[] target, int offset, int length) {
            Arrays.fill(target, offset, offset + length, (byte) '\n');
        }
    }
}
