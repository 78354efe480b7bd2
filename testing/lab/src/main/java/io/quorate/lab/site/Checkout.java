package io.quorate.lab.site;

import io.quorate.lab.LabException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The built source tree that the lab's processes run from. */
public record Checkout(Path root) {

    public static Checkout current() {
        String root = System.getProperty("quorate.root");
        if (root == null) {
            throw LabException.usage("start the lab through ./quorate, or set -Dquorate.root to the checkout");
        }
        return new Checkout(Path.of(root).toAbsolutePath());
    }

    /** Another release's. */
    public static Checkout built(Path root) {
        Checkout other = new Checkout(root.toAbsolutePath().normalize());
        for (String module : List.of("coordinator", "engine", "faults")) {
            if (!Files.exists(other.jarPath(module))) {
                throw LabException.usage(
                        "%s is no built checkout; run 'mvn -Dquick -DskipTests package' there", other.root());
            }
        }
        return other;
    }

    private Path jarPath(String module) {
        return target(module).resolve("quorate-" + module + ".jar");
    }

    public Path jar(String module) {
        Path jar = jarPath(module);
        if (!Files.exists(jar)) {
            throw LabException.failed("%s is missing; build with 'mvn -Dquick -DskipTests package'", jar);
        }
        return jar;
    }

    public Path libraries(String module) {
        return target(module).resolve("lib");
    }

    private Path target(String module) {
        String folder = switch (module) {
            case "jobs" -> module;
            case "cli" -> "client/cli";
            case "coordinator", "engine" -> "site/" + module;
            default -> "testing/" + module;
        };
        return root.resolve(folder).resolve("target");
    }

    /** The Spark that comes with the engine. It lacks the libraries that the engine has itself. */
    public Path sparkHome() {
        return libraries("engine").resolve("spark");
    }

    /** A module that is a process, its libraries, and the given entries. */
    public List<String> classpath(String module, List<String> more) {
        List<String> entries = new ArrayList<>(List.of(jar(module).toString(), libraries(module) + "/*"));
        entries.addAll(more);
        return entries;
    }

    /** The command for a JVM that mostly waits: it starts sooner with one compiler and one collector thread. */
    public static List<String> lightJava(String heap, List<String> classpath) {
        List<String> command = java(heap, classpath);
        command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:CICompilerCount=1"));
        return command;
    }

    /** The command for a coordinator's JVM, which compiles as the launchers have it do. */
    public static List<String> coordinatorJava(List<String> classpath) {
        List<String> command = java("8g", classpath);
        command.addAll(List.of(
                "-XX:Tier4InvocationThreshold=50000",
                "-XX:Tier4MinInvocationThreshold=6000",
                "-XX:Tier4CompileThreshold=150000",
                "-XX:FreqInlineSize=50",
                "-XX:MaxInlineLevel=4",
                "-XX:InlineSmallCode=500"));
        return command;
    }

    public static List<String> java(String heap, List<String> classpath) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms32m",
                "-Xmx" + heap,
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "-cp",
                String.join(":", classpath)));
        command.addAll(ClassArchives.options("", classpath));
        return command;
    }
}
