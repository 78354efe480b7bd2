package io.quorate.bench.rig;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.bench.data.Lines;
import io.quorate.bench.data.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A lab of any built checkout, driven through that checkout's own command line, since this one's client need not speak
 * its protocol. So its times include the start of the client's JVM.
 */
public final class Version {
    private static final Pattern PID = Pattern.compile("\"pid\": *(\\d+)");
    private static final Pattern STORE = Pattern.compile("\"storeDir\": *\"([^\"]+)\"");
    private static final String DATASET = "input";

    /** A lab starts in about 15 s, but one that cannot would wait ten minutes. */
    private static final String PATIENCE_SECONDS = "180";

    private final Path checkout;
    private final Path home;
    private final Workload workload;
    private int jobs;

    Version(Path checkout, Path home, String options, Workload workload) throws IOException, InterruptedException {
        this.checkout = checkout;
        this.home = home;
        this.workload = workload;
        quorate("lab up " + options);
        for (String store : inStatus(STORE)) {
            Path folder = Files.createDirectories(Path.of(store, DATASET));
            for (Path file : Lines.filesIn(workload.folder())) {
                Files.createLink(folder.resolve(file.getFileName()), file);
            }
        }
        quorate("dataset adopt " + DATASET + " " + DATASET);
        Cpu.awaitQuiet(pids());
    }

    public Cost run() throws IOException, InterruptedException {
        String id = "job-" + ++jobs;
        List<Long> pids = pids();
        Cpu before = Cpu.of(pids);
        long startNanos = System.nanoTime();
        quorate("submit " + id + " --input " + DATASET + " --job " + workload.job() + " --prefer a,b");
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        Thread.sleep(Sites.AFTERMATH_MILLIS);
        double cpuSeconds = Cpu.of(pids).secondsSince(before);

        Path output = home.resolve(id);
        quorate("get " + id + " " + output);
        workload.check(output, checkout.toString(), false);
        WorkFolder.delete(output);
        return new Cost(seconds, cpuSeconds / workload.gigabytes());
    }

    public void discard() throws IOException, InterruptedException {
        quorate("lab down");
        WorkFolder.delete(home);
    }

    private List<Long> pids() throws IOException, InterruptedException {
        return inStatus(PID).stream().map(Long::valueOf).toList();
    }

    private List<String> inStatus(Pattern field) throws IOException, InterruptedException {
        return field.matcher(quorate("lab status --json"))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private String quorate(String command) throws IOException, InterruptedException {
        List<String> line = new ArrayList<>(
                List.of("timeout", PATIENCE_SECONDS, checkout.resolve("quorate").toString()));
        line.addAll(List.of(command.split(" ", -1)));
        ProcessBuilder builder = new ProcessBuilder(line).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().put("QUORATE_HOME", home.toString());
        Process process = builder.start();
        String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
        checkState(process.waitFor() == 0, "quorate %s failed in %s", command, checkout);
        return printed;
    }
}
