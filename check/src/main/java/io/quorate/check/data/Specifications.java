package io.quorate.check.data;

import com.google.common.hash.Hashing;
import io.quorate.check.record.Event.Specification;
import io.quorate.check.record.Recorder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Makes up things to compute, and records each with its right answer. Equal ones have equal keys. Thread-safe. */
public final class Specifications {
    public enum BuiltIn {
        SETTLEMENT("Settlement"),
        SORT("Sort"),
        WORDCOUNT("WordCount");

        private final String className;

        BuiltIn(String simpleName) {
            className = "io.quorate.jobs." + simpleName;
        }
    }

    private final Recorder recorder;
    private final Path jar;
    private final String jarSha256;
    private final Map<String, Specification> byKey = new ConcurrentHashMap<>();

    public Specifications(Recorder recorder, Path folder) throws IOException {
        this.recorder = recorder;
        jar = folder.resolve("marked.jar");
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar))) {
            for (Class<?> type : MarkedJob.class.getNestMembers()) {
                String path = type.getName().replace('.', '/') + ".class";
                out.putNextEntry(new JarEntry(path));
                try (InputStream in = type.getResourceAsStream("/" + path)) {
                    in.transferTo(out);
                }
            }
        }
        jarSha256 = Hashing.sha256().hashBytes(Files.readAllBytes(jar)).toString();
    }

    /** The choices are few, so that the same specification also comes up under different IDs. */
    public Specification draw(Dataset dataset, Random random) {
        int partitions = List.of(1, 3, 7).get(random.nextInt(3));
        long splitBytes = random.nextBoolean() ? 300_000 : 8 << 20;
        int roll = random.nextInt(20);
        if (roll < 11) {
            BuiltIn job = roll < 7 ? BuiltIn.SETTLEMENT : roll < 9 ? BuiltIn.SORT : BuiltIn.WORDCOUNT;
            return builtIn(dataset, job, partitions, splitBytes);
        }
        Map<String, String> parameters = roll == 19
                ? Map.of("fail", "1")
                : Map.of("salt", "" + random.nextInt(2), "pause", random.nextBoolean() ? "0" : "150");
        return marked(dataset, parameters, partitions, splitBytes);
    }

    public Specification builtIn(Dataset dataset, BuiltIn job, int partitions, long splitBytes) {
        return byKey.computeIfAbsent(dataset.name() + " " + job + " " + partitions + " " + splitBytes, key -> {
            List<String> answer = switch (job) {
                case SETTLEMENT -> Oracle.settlement(dataset.lines());
                case SORT -> dataset.lines();
                case WORDCOUNT -> Oracle.wordCount(dataset.lines());
            };
            return recorder.add(new Specification(
                    key,
                    dataset.name(),
                    dataset.manifestSha256(),
                    job.className,
                    null,
                    Map.of(),
                    partitions,
                    splitBytes,
                    Oracle.digestSorted(answer),
                    job != BuiltIn.WORDCOUNT,
                    0));
        });
    }

    public Specification marked(Dataset dataset, Map<String, String> parameters, int partitions, long splitBytes) {
        Map<String, String> sorted = new TreeMap<>(parameters);
        return byKey.computeIfAbsent(
                dataset.name() + " MARKED " + partitions + " " + splitBytes + " " + sorted, key -> {
                    List<String> lines = dataset.lines();
                    long salt = Long.parseLong(sorted.getOrDefault("salt", "0"));
                    long addedBytes = MarkedJob.marker().length() + Long.parseLong(sorted.getOrDefault("padding", "0"));
                    return recorder.add(new Specification(
                            key,
                            dataset.name(),
                            dataset.manifestSha256(),
                            MarkedJob.class.getName(),
                            jarSha256,
                            sorted,
                            partitions,
                            splitBytes,
                            sorted.containsKey("fail") ? null : Oracle.digestSorted(Oracle.marked(lines, salt)),
                            false,
                            lines.stream()
                                    .mapToLong(line -> Math.min(2, line.length()) + addedBytes + line.length())
                                    .sum()));
                });
    }

    /** The options of {@code quorate submit} that ask for this. */
    public List<String> options(Specification specification) {
        List<String> options = new ArrayList<>(List.of("--input", specification.dataset()));
        String className = specification.className();
        if (specification.codeSha256() == null) {
            String name = className.substring(className.lastIndexOf('.') + 1);
            options.addAll(List.of("--job", name.toLowerCase(Locale.ROOT)));
        } else {
            options.addAll(List.of("--jar", jar.toString(), "--class", className));
        }
        options.addAll(List.of(
                "--partitions", "" + specification.partitions(), "--split-size", "" + specification.splitBytes()));
        specification.parameters().forEach((name, value) -> options.addAll(List.of("-D", name + "=" + value)));
        return options;
    }
}
