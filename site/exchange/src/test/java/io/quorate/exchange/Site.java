package io.quorate.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.quorate.kernel.Frame;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Exchanges on the loopback, with a plain model of what they hold. */
final class Site implements AutoCloseable {
    static final ByteString SECRET = ByteString.copyFromUtf8("the site's secret");

    /** A frame as a value. */
    record Piece(int task, int partition, int slice, ByteString bytes) {
        static Piece of(Frame frame) {
            return new Piece(
                    frame.task(),
                    frame.partition(),
                    frame.slice(),
                    ByteString.copyFrom(frame.bytes(), frame.offset(), frame.length()));
        }

        Frame frame() {
            return new Frame(task, partition, slice, bytes.toByteArray(), 0, bytes.size());
        }
    }

    /** What one task wrote. */
    record Written(OutputId id, int task, int slices, List<Piece> pieces) {
        static Written random(Random random, int task, int partitions, int largestFrame) {
            int slices = 1 << random.nextInt(4);
            List<Piece> pieces = new ArrayList<>();
            double density = random.nextDouble();
            for (int place = 0; place < partitions * slices; place++) {
                for (int frames = random.nextDouble() < density ? 1 + random.nextInt(3) : 0; frames > 0; frames--) {
                    byte[] bytes = new byte[random.nextInt(1 + (largestFrame >> random.nextInt(8)))];
                    random.nextBytes(bytes);
                    pieces.add(new Piece(task, place / slices, place % slices, ByteString.copyFrom(bytes)));
                }
            }
            return new Written(new OutputId(task % 2, task), task, slices, pieces);
        }

        /** One frame of this size in each partition. */
        static Written even(int task, int partitions, int frameBytes) {
            Random random = new Random(task);
            return new Written(
                    new OutputId(1, task),
                    task,
                    1,
                    IntStream.range(0, partitions)
                            .mapToObj(partition -> {
                                byte[] bytes = new byte[frameBytes];
                                random.nextBytes(bytes);
                                return new Piece(task, partition, 0, ByteString.copyFrom(bytes));
                            })
                            .toList());
        }

        Written to(Exchange exchange, Kind kind) throws IOException {
            try (OutputWriter writer = exchange.open(id, kind, slices)) {
                for (Piece piece : pieces) {
                    writer.write(piece.frame());
                }
                writer.commit();
            }
            return this;
        }
    }

    private final Path folder;
    private final List<Exchange> exchanges = new ArrayList<>();
    private final Map<Long, Share> shares = new ConcurrentHashMap<>();
    private final AtomicLong selections = new AtomicLong();

    final AtomicLong spareMemoryBytes = new AtomicLong(Long.MAX_VALUE);

    // For the exchanges that start from now on.
    long budgetBytes = 8 << 20;
    int port;
    ByteString secret = SECRET;
    boolean encrypts;
    Function<Path, Disk> disks = RoomyDisk::new;
    Gather.Limits limits = Gather.Limits.DEFAULT;
    Share.Resolver resolver = selection -> Optional.ofNullable(shares.get(selection));

    /** It is never short of space, and does not wait for the host's disk. */
    static class RoomyDisk extends Disk {
        RoomyDisk(Path folder) {
            super(folder);
        }

        @Override
        long freeBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        void sync(FileOutputStream file) throws IOException {}

        @Override
        void syncFolder() throws IOException {}
    }

    Site(Path folder) {
        this.folder = folder;
    }

    Exchange start(String name) throws IOException {
        Exchange exchange = new MachineExchange(
                new ExchangeSettings(
                        List.of(folder.resolve(name)),
                        budgetBytes,
                        2,
                        Optional.of(new ExchangeSettings.Network("127.0.0.1", List.of(port), secret, encrypts))),
                resolver,
                disks,
                spareMemoryBytes::get,
                limits);
        exchanges.add(exchange);
        return exchange;
    }

    List<Path> files(String name, String suffix) throws IOException {
        return MoreFiles.listFiles(folder.resolve(name)).stream()
                .filter(file -> file.toString().endsWith(suffix))
                .toList();
    }

    static Share shareOf(Collection<Written> outputs) {
        return new Share(outputs.stream().collect(Collectors.toMap(Written::id, Written::task)));
    }

    Holding holding(Holder holder, Collection<Written> outputs) {
        return holding(holder, shareOf(outputs));
    }

    Holding holding(Holder holder, Share share) {
        long selection = selections.incrementAndGet();
        shares.put(selection, share);
        return new Holding(holder, selection, shares.get(selection));
    }

    /** Slice after slice: each task's pieces, in their order. */
    static List<Map<Integer, List<ByteString>>> expected(Collection<Written> outputs, int partition) {
        SortedMap<Double, Map<Integer, List<ByteString>>> slices = new TreeMap<>();
        for (Written output : outputs) {
            output.pieces().stream()
                    .filter(piece -> piece.partition() == partition)
                    .forEach(piece -> add(
                            slices.computeIfAbsent((double) piece.slice() / output.slices(), any -> new TreeMap<>()),
                            piece));
        }
        return List.copyOf(slices.values());
    }

    private static void add(Map<Integer, List<ByteString>> slice, Piece piece) {
        slice.computeIfAbsent(piece.task(), any -> new ArrayList<>()).add(piece.bytes());
    }

    static List<Map<Integer, List<ByteString>>> read(Pull pull, int partition) throws IOException {
        List<Map<Integer, List<ByteString>>> slices = new ArrayList<>();
        for (Frame frame; (frame = pull.next(partition)) != null; ) {
            if (slices.isEmpty() || frame.isEndOfSlice()) {
                slices.add(new TreeMap<>());
            }
            if (!frame.isEndOfSlice()) {
                assertThat(frame.partition()).isEqualTo(partition);
                add(Iterables.getLast(slices), Piece.of(frame));
            }
        }
        return slices;
    }

    /** Reads all of the pull, and closes it. */
    static void assertGives(Pull pull, Collection<Written> outputs, int first, int end) throws IOException {
        try (pull) {
            for (int partition = first; partition < end; partition++) {
                assertThat(read(pull, partition)).as("partition %s", partition).isEqualTo(expected(outputs, partition));
            }
        }
    }

    static void assertHolds(Exchange exchange, Collection<Written> outputs, int partitions) throws IOException {
        assertGives(exchange.read(shareOf(outputs), 0, partitions), outputs, 0, partitions);
    }

    static Map<OutputId, ByteString> labels(Collection<Written> outputs) {
        return outputs.stream()
                .collect(Collectors.toMap(Written::id, output -> ByteString.copyFromUtf8("label " + output.task())));
    }

    interface Step {
        void run() throws Exception;
    }

    static Future<?> inBackground(Step step) {
        FutureTask<?> task = new FutureTask<>(() -> {
            step.run();
            return null;
        });
        Monitors.daemons("test").newThread(task).start();
        return task;
    }

    /** The test's own time limit ends it. */
    static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(5);
        }
    }

    @Override
    public void close() {
        exchanges.forEach(Exchange::close);
    }
}
