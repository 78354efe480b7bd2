package io.quorate.runner;

import com.sun.management.OperatingSystemMXBean;
import io.quorate.runner.Run.Result;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What testing/run starts, in the root of a built checkout. */
public final class Main {
    /** Only there to end a hang: twice what the longest class takes. A filler may have to wait for all the others. */
    private static final Duration LIMIT = Duration.ofMinutes(45);

    private static final Duration FILLERS_LIMIT = Duration.ofMinutes(70);

    /** The rest is for Linux's cache, and for classes that take more than their row says. */
    private static final double SHARE_OF_MEMORY = 0.8;

    private static final String MODELS = "testing/model/check";

    private final Path root = Path.of("").toAbsolutePath();
    private final Path outputs = root.resolve("target/tests");
    private final long startNanos = System.nanoTime();
    private final List<Integer> cores = Machine.allowedCores();
    private final long busySecondsBefore = Machine.busySeconds(cores);
    private final List<String> properties;
    private final List<Pattern> patterns;
    private final Set<Pattern> used = new HashSet<>();
    private final List<Needs> table;

    private Main(List<String> words) throws IOException {
        properties = words.stream().filter(word -> word.startsWith("-D")).toList();
        patterns = words.stream()
                .filter(word -> !word.startsWith("-D"))
                .map(Needs::pattern)
                .toList();
        table = Needs.parse(Files.readAllLines(root.resolve("testing/runner/needs.txt")));
    }

    public static void main(String[] words) throws InterruptedException {
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
        try {
            Main main = new Main(List.of(words));
            System.exit(main.report(main.execute(main.plan())) ? 0 : 1);
        } catch (IOException | ExecutionException | RuntimeException e) {
            e.printStackTrace();
            System.exit(2);
        }
    }

    private List<Run> plan() throws IOException {
        List<Run> runs = new ArrayList<>();
        List<TestModule> modules = TestModule.find(root, this::isChosen);
        List<Map<String, List<String>>> tests =
                modules.parallelStream().map(TestModule::tests).toList();
        for (int at = 0; at < modules.size(); at++) {
            TestModule module = modules.get(at);
            tests.get(at).forEach((type, methods) -> runs.addAll(runsOf(module, type, methods)));
        }
        if (isChosen(MODELS) && has("Spin and gcc", "command -v spin && command -v gcc")) {
            List<String> command = List.of(root.resolve(MODELS).toString());
            runs.add(new Run(MODELS, Needs.of(MODELS, table), outputs.resolve(MODELS), root, command, List.of()));
        }
        if (runs.isEmpty() || !used.containsAll(patterns)) {
            throw new IllegalArgumentException("no test class matches "
                    + patterns.stream()
                            .filter(pattern -> !used.contains(pattern))
                            .toList());
        }
        for (Needs row : table) {
            if (patterns.isEmpty()
                    && row.options().contains("vectors")
                    && runs.stream().noneMatch(run -> run.needs().equals(row))) {
                throw new IllegalArgumentException("needs.txt names a vector test that is gone: " + row.classes());
            }
        }
        runs.sort(Comparator.comparing(run -> -run.needs().seconds()));
        return runs;
    }

    private List<Run> runsOf(TestModule module, String type, List<String> methods) {
        String fullName = root.relativize(module.folder()) + "/" + type;
        if (!isChosen(fullName)) {
            return List.of();
        }
        Needs needs = Needs.of(fullName, table);
        String jdk = System.getProperty("java.home");
        List<Run> runs = new ArrayList<>();
        List<List<String>> parts = TestModule.deal(methods, needs.parts());
        for (int part = 0; part < parts.size(); part++) {
            String suffix = parts.size() == 1 ? "" : "-" + (part + 1);
            runs.add(runOf(module, type, suffix, needs, jdk, List.of(), parts.get(part)));
        }
        if (needs.options().contains("vectors")
                && has("JDK 25, in JAVA_HOME_25", "test -x \"$JAVA_HOME_25/bin/java\"")) {
            String newJdk = System.getenv("JAVA_HOME_25");
            List<String> widest = List.of("--add-modules=jdk.incubator.vector");
            List<String> avx2 = List.of(widest.get(0), "-XX:+IgnoreUnrecognizedVMOptions", "-XX:UseAVX=2");
            runs.add(runOf(module, type, "-jdk25", needs, newJdk, widest, methods));
            runs.add(runOf(module, type, "-jdk25-avx2", needs, newJdk, avx2, methods));
        }
        return runs;
    }

    private Run runOf(
            TestModule module,
            String type,
            String suffix,
            Needs needs,
            String jdk,
            List<String> flags,
            List<String> methods) {
        Path folder = outputs.resolve(type + suffix);
        List<String> options = new ArrayList<>(flags);
        options.addAll(properties);
        options.add("-Djqwik.database=" + folder.resolve("jqwik"));
        if (needs.isFiller()) {
            options.addAll(List.of("-XX:ActiveProcessorCount=" + needs.cores(), "-XX:+UseParallelGC"));
            // The simulation has no hot spot, and the optimising compiler would take a third of its time.
            options.addAll(List.of("-XX:FreqInlineSize=50", "-XX:MaxInlineLevel=4", "-XX:InlineSmallCode=500"));
        }
        List<String> words = Stream.concat(Stream.of("run", folder.toString(), type), methods.stream())
                .toList();
        String name = type.substring(type.lastIndexOf('.') + 1) + suffix;
        return new Run(name, needs, folder, module.folder(), module.worker(jdk, options, words), methods);
    }

    private boolean isChosen(String name) {
        List<Pattern> matching = patterns.stream()
                .filter(pattern -> pattern.matcher(name).matches())
                .toList();
        used.addAll(matching);
        return patterns.isEmpty() || !matching.isEmpty();
    }

    /** As a test's prerequisite: without it tests are skipped, unless tools are required. */
    private boolean has(String tool, String check) {
        try {
            if (new ProcessBuilder("sh", "-c", check).start().onExit().join().exitValue() == 0) {
                return true;
            }
        } catch (IOException e) {
            throw new IllegalStateException(e);
        }
        if (properties.contains("-Dquorate.tools=required")) {
            throw new IllegalStateException("some tests need " + tool);
        }
        System.out.println("SKIPPED: what needs " + tool);
        return false;
    }

    private List<Result> execute(List<Run> runs) throws IOException, InterruptedException, ExecutionException {
        new ProcessBuilder("rm", "-rf", "--one-file-system", outputs.toString())
                .start()
                .waitFor();

        long bytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long gibibytes = Optional.ofNullable(System.getenv("QUORATE_TEST_GIB"))
                .map(Long::parseLong)
                .orElse((long) (bytes * SHARE_OF_MEMORY) >> 30);
        System.out.printf("%d runs, on %d cores and in %d GiB%n", runs.size(), cores.size(), gibibytes);
        System.out.println("   at  seconds  CPU s   GiB  tests");
        Machine machine = new Machine(cores, gibibytes);
        CompletionService<Map.Entry<Machine.Place, Result>> ended =
                new ExecutorCompletionService<>(Executors.newCachedThreadPool());
        List<Run> waiting = new ArrayList<>(runs);
        List<Result> results = new ArrayList<>();
        while (results.size() < runs.size()) {
            // Nothing takes a free core from a longer class of its own kind, or that might never find enough at once.
            Map<Boolean, Needs> heldUp = new HashMap<>();
            for (Iterator<Run> next = waiting.iterator(); next.hasNext(); ) {
                Run run = next.next();
                boolean isFiller = run.needs().isFiller();
                Optional<Machine.Place> place = heldUp.containsKey(isFiller)
                        ? machine.takeAheadOf(heldUp.get(isFiller), run.needs())
                        : machine.take(run.needs());
                if (place.isEmpty()) {
                    heldUp.putIfAbsent(isFiller, run.needs());
                    continue;
                }
                next.remove();
                ended.submit(() -> Map.entry(
                        place.get(),
                        run.execute(
                                root.resolve("testing/runner/confine"),
                                place.get().cores(),
                                isFiller ? FILLERS_LIMIT : LIMIT)));
            }
            Map.Entry<Machine.Place, Result> end = ended.take().get();
            machine.giveBack(end.getKey());
            Result result = end.getValue();
            results.add(result);
            System.out.printf(
                    "%5d %8.0f %6.0f %5.1f %6d  %s%s%n",
                    secondsSinceStart(),
                    result.seconds(),
                    result.cpuSeconds(),
                    result.gibibytes(),
                    result.passed() + result.failures().size(),
                    result.name(),
                    result.failures().isEmpty() ? "" : "  FAILED");
        }
        return results;
    }

    private boolean report(List<Result> results) throws IOException {
        List<String> failures =
                results.stream().flatMap(result -> result.failures().stream()).toList();
        results.stream()
                .filter(result -> !result.failures().isEmpty())
                .forEach(result -> System.out.print("\n" + result.name() + " failed:\n" + result.details()));
        System.out.printf(
                "%nThe tests took %d s, and %.0f s of CPU, of the %d s that their cores worked. %d were skipped, or failed as a known bug must.%n",
                secondsSinceStart(),
                results.stream().mapToDouble(Result::cpuSeconds).sum(),
                // A class's own figure lacks the processes that were killed with their sandbox.
                Machine.busySeconds(cores) - busySecondsBefore,
                results.stream().mapToLong(Result::skipped).sum());
        failures.forEach(failure -> System.out.println("FAILED: " + failure));
        System.out.printf(
                "%d passed, %d failed%n",
                results.stream().mapToLong(Result::passed).sum(), failures.size());
        return failures.isEmpty();
    }

    private long secondsSinceStart() {
        return Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    }
}
