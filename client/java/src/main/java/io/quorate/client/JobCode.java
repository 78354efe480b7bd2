package io.quorate.client;

import com.google.common.collect.ImmutableSortedMap;
import io.quorate.api.InvalidJobException;
import io.quorate.api.Plan;
import io.quorate.protocol.model.Repeats;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.jar.JarFile;
import java.util.zip.ZipException;

/** A job's class, and the jar that holds it. */
public record JobCode(Path jar, String className) {
    static final String SETTLEMENT = "io.quorate.jobs.Settlement";

    static final String STATEMENTS = "io.quorate.jobs.Statements";

    private static final SortedMap<String, String> BUILT_IN = ImmutableSortedMap.of(
            "settlement",
            SETTLEMENT,
            "statements",
            STATEMENTS,
            "sort",
            "io.quorate.jobs.Sort",
            "wordcount",
            "io.quorate.jobs.WordCount");

    /** One of the jobs in the quorate-jobs jar, which must be on the classpath. It is shipped like any other. */
    public static JobCode builtIn(String name) {
        String className = BUILT_IN.get(name);
        if (className == null) {
            throw QuorateException.refused(
                    "there is no built-in job '" + name + "'; choose from " + String.join(", ", BUILT_IN.keySet()));
        }
        return onClassPath(className);
    }

    /** A job in whichever jar of the classpath holds it. */
    public static JobCode onClassPath(String className) {
        try {
            Class<?> type = Class.forName(className, false, JobCode.class.getClassLoader());
            return new JobCode(
                    Path.of(type.getProtectionDomain()
                            .getCodeSource()
                            .getLocation()
                            .toURI()),
                    className);
        } catch (ClassNotFoundException | URISyntaxException e) {
            throw QuorateException.refused(className + " cannot be found; put its jar on the classpath");
        }
    }

    static boolean readsPayments(String className) {
        return className.equals(SETTLEMENT) || className.equals(STATEMENTS);
    }

    /** Whether this client has the class itself, from a jar with the same bytes. */
    boolean isSameAsOnClassPath() {
        try {
            return Files.mismatch(jar, onClassPath(className).jar()) < 0;
        } catch (IOException | QuorateException hasNoSuchJar) {
            return false;
        }
    }

    /** Whether this is a job that {@link #builtIn} gives, or one that runs streaming commands, a Hadoop job or SQL. */
    boolean isBuiltIn() {
        return hasNameOfBuiltIn() && isSameAsOnClassPath();
    }

    private boolean hasNameOfBuiltIn() {
        return Repeats.BUILT_IN_CLASSES.contains(className);
    }

    /** Whether it has the name of such a job that is here, and another jar. */
    boolean imitatesBuiltIn() {
        return hasNameOfBuiltIn()
                && JobCode.class.getClassLoader().getResource(className.replace('.', '/') + ".class") != null
                && !isSameAsOnClassPath();
    }

    /** What a site loads the job from, given its shipped files. */
    List<Path> classPath(SortedMap<String, Path> files) {
        List<Path> jars = new ArrayList<>(List.of(jar));
        files.forEach((name, file) -> {
            if (name.endsWith(".jar")) {
                jars.add(file);
            }
        });
        return jars;
    }

    /**
     * Loads the job as an engine will, so that a mistake shows before the ID is bound. Code that is not this program's own runs
     * in a sandbox. The result is good only for what a {@link PlanOutline} has.
     *
     * @param isTrusted it may run in this JVM if the machine makes no sandbox
     */
    Plan plan(Map<String, String> parameters, SortedMap<String, Path> files, boolean isTrusted) {
        try {
            new JarFile(jar.toFile()).close();
        } catch (ZipException e) {
            throw QuorateException.refused(jar + " is not a jar");
        } catch (IOException e) {
            throw QuorateException.refused("read " + jar, e);
        }
        List<Path> jars = classPath(files);
        try {
            if (!isSameAsOnClassPath()) {
                Optional<Plan> confined = PlanningSandbox.plan(jars, className, parameters);
                if (confined.isPresent()) {
                    return confined.get();
                }
                if (!isTrusted) {
                    throw QuorateException.refused("the plan of " + className + " would run with your rights, since"
                            + " this machine makes no sandbox with bubblewrap. Install that, or if you trust " + jar
                            + ", add --trust-jar (in Java, JobRequest.trustJar)");
                }
            }
            return JarPlanning.of(jars, className, parameters).inThisJvm();
        } catch (InvalidJobException e) {
            throw QuorateException.refused(Untrusted.line(e.getMessage()));
        } catch (IOException e) {
            throw QuorateException.refused("read " + jar, e);
        }
    }
}
