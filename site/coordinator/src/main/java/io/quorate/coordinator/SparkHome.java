package io.quorate.coordinator;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** An installation of Spark. The coordinator loads none of its code, and so judges it by the names of its jars. */
record SparkHome(Path folder, String version) {
    /** Spark's own name for the setting, by which the engine tells Spark's jars from its own. */
    static final String PROPERTY = "spark.home";

    /** The versions on which SparkVersionsIT runs. */
    static final List<String> TESTED = List.of("3.5", "4.0", "4.3");

    private static final Pattern CORE_JAR = Pattern.compile("spark-core_[\\d.]+-(\\d+\\.\\d+\\..+)\\.jar");

    /** The engine cancels a job by its tag, which Spark has had since 3.5. */
    private static final Pattern TOO_OLD = Pattern.compile("([0-2]\\.\\d+|3\\.[0-4])\\..*");

    /** @throws IllegalArgumentException with a line for the operator, unless the engine can run on this Spark */
    static SparkHome at(Path folder) {
        List<String> versions = jarNames(folder)
                .map(CORE_JAR::matcher)
                .filter(Matcher::matches)
                .map(jar -> jar.group(1))
                .toList();
        checkArgument(
                versions.size() == 1,
                "%s/jars has %s spark-core jars, and must have one; name the folder where Spark is installed",
                folder,
                versions.size());
        String version = versions.get(0);
        checkArgument(
                !TOO_OLD.matcher(version).matches(),
                "%s holds Spark %s, which is not supported; the engine needs 3.5 or newer",
                folder,
                version);
        return new SparkHome(folder, version);
    }

    Path jars() {
        return folder.resolve("jars");
    }

    boolean isTested() {
        return TESTED.stream().anyMatch(line -> version.startsWith(line + "."));
    }

    /** Spark reaches YARN and Kubernetes through jars that not every installation has. */
    Optional<String> missingJarFor(String master) {
        String needed =
                master.equals("yarn") ? "spark-yarn" : master.startsWith("k8s://") ? "spark-kubernetes" : "spark-core";
        return Optional.of(needed).filter(name -> jarNames(folder).noneMatch(jar -> jar.startsWith(name + "_")));
    }

    private static Stream<String> jarNames(Path folder) {
        return Stream.ofNullable(folder.resolve("jars").toFile().list()).flatMap(Stream::of);
    }
}
