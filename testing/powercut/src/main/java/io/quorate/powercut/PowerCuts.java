package io.quorate.powercut;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.quorate.prerequisites.Prerequisites;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/**
 * Checks that what a program has acknowledged survives a power cut at any moment.
 *
 * <p>The program runs once, in a JVM of its own under {@code strace}, so that native code such as SQLite is seen too.
 * Its system calls are then replayed on a {@link SimulatedDisk}. After each call, everything that a power cut could
 * leave is written to a new folder, and the test examines that folder with the real code.
 */
public final class PowerCuts {
    private static final String ACKNOWLEDGED = "acknowledged: ";

    private PowerCuts() {}

    /** Examines one state of the disk after a power cut, and throws if a promise is broken. */
    public interface Check {
        /** The list holds what the program had passed to {@link #acknowledge} before the cut, in order. */
        void examine(Path disk, List<String> acknowledged) throws Exception;
    }

    /** When a new, changed or deleted name is safe. A file's bytes always need a sync. */
    public enum Names {
        /** As on a local disk. */
        WHEN_THEIR_FOLDER_IS_SYNCED,
        /** As on HDFS, whose NameNode syncs each change before it answers. */
        AT_ONCE
    }

    /** For the program: records that it has just promised something. */
    public static void acknowledge(String promise) {
        byte[] line = (ACKNOWLEDGED + promise + "\n").getBytes(UTF_8);
        System.out.write(line, 0, line.length);
        System.out.flush();
    }

    /**
     * Runs the program, and the check after a cut at each of its system calls.
     *
     * @param scratch an empty folder
     * @param program its main method gets an empty folder, which stands for the disk, and then the arguments
     */
    public static void check(Path scratch, Names names, Check check, Class<?> program, String... arguments)
            throws IOException, InterruptedException {
        Path root = Files.createDirectory(scratch.toRealPath().resolve("disk"));
        Path trace = trace(root, program, arguments);
        SimulatedDisk disk = new SimulatedDisk(root);
        List<String> acknowledged = new ArrayList<>();
        Set<Object> examined = new HashSet<>();
        for (CallOrder order = new CallOrder(SystemCall.readAll(trace), disk); order.hasNext(); ) {
            SystemCall call = order.next();
            Optional<String> promise = call.printed().filter(line -> line.startsWith(ACKNOWLEDGED));
            promise.ifPresent(line ->
                    acknowledged.add(line.substring(ACKNOWLEDGED.length()).strip()));
            if (!disk.apply(call) && promise.isEmpty()) {
                continue;
            }
            for (SortedMap<String, Optional<ByteBuffer>> state : disk.statesAfterACut(names)) {
                if (examined.add(List.of(state, acknowledged.size()))) {
                    Path copy = write(state, scratch.resolve("cut-" + examined.size()));
                    try {
                        check.examine(copy, List.copyOf(acknowledged));
                    } catch (Exception | AssertionError broken) {
                        throw new AssertionError(
                                "a power cut after " + call + ", with " + acknowledged + " acknowledged, can leave "
                                        + state.keySet() + ": " + broken,
                                broken);
                    }
                }
            }
        }
        assertFalse(acknowledged.isEmpty(), "the program acknowledged nothing");
        System.err.println(program.getName() + ": examined " + examined.size() + " states after a power cut");
    }

    private static Path trace(Path root, Class<?> program, String... arguments)
            throws IOException, InterruptedException {
        requireStrace();
        Path trace = root.resolveSibling("trace");
        Path log = root.resolveSibling("log");
        List<String> command = new ArrayList<>(SystemCall.TRACER);
        command.addAll(List.of(
                "--output=" + trace,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + root.getParent(),
                "-cp",
                System.getProperty("java.class.path"),
                program.getName(),
                root.toString()));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        assertEquals(0, process.waitFor(), Files.readString(log));
        return trace;
    }

    /** Skips the test and says so if strace is missing or may not trace. Under .ci/run, fails it. */
    private static void requireStrace() throws IOException, InterruptedException {
        boolean works = new ProcessBuilder("sh", "-c", "strace -o /dev/null true")
                        .start()
                        .waitFor()
                == 0;
        Prerequisites.require(
                works, "a test of power cuts, since strace is missing or may not trace; .ci/run installs it");
    }

    private static Path write(SortedMap<String, Optional<ByteBuffer>> state, Path folder) throws IOException {
        Files.createDirectory(folder);
        for (Map.Entry<String, Optional<ByteBuffer>> entry : state.entrySet()) {
            if (entry.getValue().isPresent()) {
                Files.write(
                        folder.resolve(entry.getKey()),
                        SimulatedDisk.bytesOf(entry.getValue().get()));
            } else {
                Files.createDirectory(folder.resolve(entry.getKey()));
            }
        }
        return folder;
    }
}
