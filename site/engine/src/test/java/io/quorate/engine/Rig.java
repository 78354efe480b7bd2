package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.engine.task.MachineSettings;
import io.quorate.prerequisites.Prerequisites;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.MachineTime;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import io.quorate.sandbox.ChildSandbox;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A real engine process with a store of its own, and a stand-in for its coordinator's end of the socket. */
final class Rig implements Closeable {
    // Only ever reached by a test that fails.
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    static final ByteString FEDERATION = Digests.sha256(ByteString.EMPTY);
    static final String SITE = "a";

    /** With this property every output has a file of its own, which a test can count, damage or deny. */
    static final String ON_DISK = "spark.quorate.exchange.memory=0";

    static final ChildSandbox.Best BEST_SANDBOX = ChildSandbox.ofThisHost();
    static final boolean HAS_SANDBOX = BEST_SANDBOX.sandbox() == ChildSandbox.WHOLE;

    final Path folder;
    final Store store;
    /** All that the engine has said since {@link #forgetEvents}. */
    final List<EngineEvent> events = new ArrayList<>();

    /** The readings of the machines' clocks, which are not among those. */
    final List<MachineTime> times = new ArrayList<>();

    /** Added to the engine's. */
    final Map<String, String> environment = new HashMap<>();

    /** A command that becomes the engine's, which it gets as its arguments. */
    final List<String> launcher = new ArrayList<>();

    private final List<String> jvmOptions;
    private Process process;
    private Socket socket;
    private InputStream in;

    Rig(Path folder, List<String> jvmOptions, String... properties) throws IOException {
        this.folder = folder;
        this.jvmOptions = jvmOptions;
        StoreKey key = StoreKey.random();
        this.store = Store.open(folder.resolve("store").toString(), Map.of(), key);
        Path faults = Files.createDirectories(folder.resolve("faults"));
        if (!HAS_SANDBOX) {
            Files.writeString(faults.resolve(FaultFiles.UNCONFINED), "");
        }
        Files.writeString(
                folder.resolve("engine.properties"),
                "store=" + folder.resolve("store") + "\nstore.key=" + key.toHex() + "\nwork=" + folder.resolve("work")
                        + "\nstore.federation=" + Digests.hex(FEDERATION) + "\nstore.site=" + SITE
                        + "\nrehearsal.scenes=0\nexecutor.java.options=" + faultsOption() + "\n"
                        + String.join("\n", properties));
    }

    static void requireSandbox() {
        Prerequisites.require(HAS_SANDBOX, "a test of a child's sandbox, since " + BEST_SANDBOX.obstacle());
    }

    private String faultsOption() {
        return "-D" + FaultFiles.FOLDER_PROPERTY + "=" + folder.resolve("faults");
    }

    static ProcessBuilder java(List<String> options, Path log, String... mainAndArguments) {
        // Like a lab's processes, each gets a session, and so as large a share of a busy host.
        List<String> command = new ArrayList<>(List.of("setsid"));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        // As in service: a JVM stands still while the disk with its counters takes no write.
        command.addAll(List.of("-XX:+UseParallelGC", "-XX:-UsePerfData"));
        Stream.of("java.lang", "java.lang.invoke", "java.nio", "java.util", "sun.nio.ch")
                .forEach(opened -> command.add("--add-opens=java.base/" + opened + "=ALL-UNNAMED"));
        command.addAll(MachineSettings.PINNED_JVM_OPTIONS);
        command.addAll(options);
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(mainAndArguments));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    }

    Process launch() throws IOException {
        List<String> options = new ArrayList<>(jvmOptions);
        options.add(faultsOption());
        String properties = folder.resolve("engine.properties").toString();
        ProcessBuilder engine = java(options, folder.resolve("engine.log"), Main.class.getName(), properties);
        engine.environment().putAll(environment);
        engine.command().addAll(0, launcher);
        return engine.start();
    }

    Rig start() throws Exception {
        Files.deleteIfExists(folder.resolve("work/control"));
        process = launch();
        eventually(() -> !process.isAlive() || Files.exists(folder.resolve("work/control")));
        assertThat(process.isAlive())
                .as(Files.readString(folder.resolve("engine.log")))
                .isTrue();
        connect();
        return this;
    }

    Process process() {
        return process;
    }

    Properties control() throws IOException {
        Properties control = new Properties();
        try (Reader reader = Files.newBufferedReader(folder.resolve("work/control"))) {
            control.load(reader);
        }
        return control;
    }

    Socket dial(String token) throws IOException {
        Socket dialled = new Socket(
                InetAddress.getLoopbackAddress(), Integer.parseInt(control().getProperty("port")));
        dialled.setSoTimeout((int) PATIENCE.toMillis());
        dialled.setTcpNoDelay(true);
        dialled.getOutputStream().write((token + "\n").getBytes(StandardCharsets.US_ASCII));
        return dialled;
    }

    /** Leaves an earlier connection for the engine to close. */
    void connect() throws IOException {
        socket = dial(control().getProperty("token"));
        in = new BufferedInputStream(socket.getInputStream());
        forgetEvents();
        assertThat(next().hasMachines()).isTrue();
    }

    void send(EngineCommand.Builder command) {
        try {
            command.build().writeDelimitedTo(socket.getOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    EngineEvent next() {
        try {
            long deadline = System.nanoTime() + PATIENCE.toNanos();
            EngineEvent event = EngineEvent.parseDelimitedFrom(in);
            // A task that hangs keeps these coming.
            while (event != null && event.hasMachineTimes()) {
                times.addAll(event.getMachineTimes().getMachinesList());
                if (System.nanoTime() - deadline > 0) {
                    throw new SocketTimeoutException("it sends nothing but readings of clocks");
                }
                event = EngineEvent.parseDelimitedFrom(in);
            }
            if (event == null) {
                throw new IOException("the engine hung up:\n" + Files.readString(folder.resolve("engine.log")));
            }
            events.add(event);
            return event;
        } catch (SocketTimeoutException e) {
            throw new UncheckedIOException(
                    "the engine is silent, after these attempts: " + attempts() + "\n" + logWithThreads(), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<String> attempts() {
        return events.stream()
                .filter(EngineEvent::hasAttempt)
                .map(EngineEvent::getAttempt)
                .map(attempt -> "%d on %s %s"
                        .formatted(
                                attempt.getTask(),
                                attempt.getMachine(),
                                attempt.getTrouble().getDescription()))
                .toList();
    }

    String logWithThreads() {
        try {
            String jstack =
                    Path.of(System.getProperty("java.home"), "bin", "jstack").toString();
            Process dump = new ProcessBuilder(
                            "timeout", "30", jstack, Long.toString(process().pid()))
                    .start();
            return Files.readString(folder.resolve("engine.log"))
                    + String.join("\n", dump.inputReader().lines().toList());
        } catch (IOException e) {
            return e.toString();
        }
    }

    EngineEvent await(Predicate<EngineEvent> wanted) {
        EngineEvent event = next();
        while (!wanted.test(event)) {
            event = next();
        }
        return event;
    }

    void awaitMachines(String... names) {
        Predicate<EngineEvent> matches = event ->
                event.hasMachines() && event.getMachines().getNamesList().equals(List.of(names));
        if (!events.stream()
                .filter(EngineEvent::hasMachines)
                .reduce((first, last) -> last)
                .filter(matches)
                .isPresent()) {
            await(matches);
        }
    }

    /** Waits until exactly these machines are said to have a problem, and returns the problems. */
    Map<String, String> awaitProblems(String... machines) {
        return await(event -> event.hasMachineProblems()
                        && event.getMachineProblems().getByNameMap().keySet().equals(Set.of(machines)))
                .getMachineProblems()
                .getByNameMap();
    }

    /** As a cleaner of temporary files does. */
    static void removeEmptyFolders(Path top) throws Exception {
        new ProcessBuilder("find", top.toString(), "-mindepth", "1", "-type", "d", "-empty", "-delete")
                .start()
                .waitFor();
    }

    void forgetEvents() {
        events.removeIf(event -> !event.hasMachines());
    }

    Surveyed survey(String root) {
        send(EngineCommand.newBuilder().setSurvey(SurveyFiles.newBuilder().setRoot(root)));
        return await(event -> event.getSurveyed().getRoot().equals(root)).getSurveyed();
    }

    ByteString blob(ByteString bytes) throws IOException {
        return store.blobs().put(bytes);
    }

    List<Path> files(String suffix) throws IOException {
        while (true) {
            try (Stream<Path> all = Files.walk(folder)) {
                return all.filter(file -> file.toString().endsWith(suffix))
                        .sorted()
                        .toList();
            } catch (UncheckedIOException deletedMeanwhile) {
                // The engine is cleaning up; look again.
            }
        }
    }

    static void eventually(Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.call()) {
            assertThat(System.nanoTime() - deadline)
                    .as("time beyond all patience")
                    .isNegative();
            Thread.sleep(20);
        }
    }

    /** A process that has ended has no command line, even if nobody has reaped it. */
    static List<ProcessHandle> processesNamed(String name) {
        return ProcessHandle.allProcesses()
                .filter(process -> commandLineOf(process).startsWith(name + "\0"))
                .toList();
    }

    private static String commandLineOf(ProcessHandle process) {
        try {
            return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"), StandardCharsets.ISO_8859_1);
        } catch (IOException ended) {
            return "";
        }
    }

    /** The descendants of a process that has ended are those of whichever stranger has its number now. */
    static void kill(ProcessHandle victim) {
        List<ProcessHandle> descendants = victim.descendants().toList();
        if (victim.isAlive()) {
            victim.destroyForcibly();
            descendants.forEach(ProcessHandle::destroyForcibly);
        }
    }

    /** {@code onExit} goes by the number, so after the end it would wait for whichever stranger has that now. */
    static void awaitEnd(Process process) {
        if (process.isAlive()) {
            process.onExit().join();
        }
    }

    @Override
    public void close() throws IOException {
        if (process != null) {
            kill(process.toHandle());
            awaitEnd(process);
        }
        store.close();
    }
}
