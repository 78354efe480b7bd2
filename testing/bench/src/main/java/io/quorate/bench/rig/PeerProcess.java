package io.quorate.bench.rig;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.bench.data.Workload;
import io.quorate.lab.plan.Host;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A peer in a JVM of its own, on the first site's cores. It stays alive between jobs, and so gets warm. */
public final class PeerProcess implements AutoCloseable {
    /** Three times what a site has, so that no peer is held back by memory. */
    private static final int HEAP_GIGABYTES_PER_CORE = 2;

    private final String name;
    private final Path folder;
    private final Process process;
    private final Writer orders;
    private final BufferedReader replies;

    PeerProcess(String name, Setting setting, Path folder) throws IOException {
        this.name = name;
        this.folder = Files.createDirectories(folder);
        String cpus = Host.current().cpus().stream()
                .limit(setting.cores())
                .map(String::valueOf)
                .collect(Collectors.joining(","));
        Path target = setting.checkout().resolve("testing/bench/target");
        List<String> command = new ArrayList<>(List.of("taskset", "--cpu-list", cpus));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        Stream.of(
                        "java.lang",
                        "java.lang.invoke",
                        "java.net",
                        "java.nio",
                        "java.util",
                        "sun.nio.ch",
                        "sun.util.calendar")
                .forEach(each -> command.add("--add-opens=java.base/" + each + "=ALL-UNNAMED"));
        command.add("--add-modules=jdk.incubator.vector");
        int heap = HEAP_GIGABYTES_PER_CORE * setting.cores();
        command.addAll(List.of(
                "-XX:+UseParallelGC", "-XX:+UseTransparentHugePages", "-Xms" + heap + "g", "-Xmx" + heap + "g"));
        command.addAll(List.of("-cp", target.resolve("quorate-bench.jar") + ":" + target.resolve("lib/*")));
        command.addAll(List.of("io.quorate.bench.peers.PeerMain", name, folder.toString()));
        this.process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectError(folder.resolve("peer.log").toFile())
                .start();
        this.orders = process.outputWriter(UTF_8);
        this.replies = process.inputReader(UTF_8);
        awaitReply();
    }

    public Cost run(Workload workload, String keying) throws IOException {
        Path output = folder.resolve("output");
        Cpu before = Cpu.of(List.of(process.pid()));
        long startNanos = System.nanoTime();
        orders.write(String.join("\t", workload.job(), keying, workload.folder().toString(), output + "\n"));
        orders.flush();
        awaitReply();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double cpuSeconds = Cpu.of(List.of(process.pid())).secondsSince(before);
        if (!name.equals("floor")) {
            workload.check(output, name, true);
        }
        WorkFolder.delete(output);
        // Untimed, it deletes its shuffle files, which would otherwise be written out during another's run.
        orders.write("\n");
        orders.flush();
        awaitReply();
        return new Cost(seconds, cpuSeconds / workload.gigabytes());
    }

    private void awaitReply() throws IOException {
        checkState(replies.readLine() != null, "the peer %s died; see its peer.log", name);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
