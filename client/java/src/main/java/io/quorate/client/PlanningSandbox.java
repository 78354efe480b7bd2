package io.quorate.client;

import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.Uninterruptibles;
import io.quorate.api.Job;
import io.quorate.api.Plan;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.file.FileSystemNotFoundException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Plans a job in a JVM that bubblewrap confines. That reads only the system's folders and the jars, writes only to memory,
 * and has no network. Nothing but a {@link PlanOutline} or a message comes back.
 */
final class PlanningSandbox {
    private static final List<String> SYSTEM = List.of("/usr", "/bin", "/sbin", "/lib", "/lib64", "/etc", "/sys");

    /** Room for 100,000 rounds. */
    private static final int MOST_ANSWER_BYTES = 1 << 20;

    private PlanningSandbox() {}

    /** Empty if this machine makes no such sandbox. None of the job's code has run then. */
    static Optional<Plan> plan(List<Path> jars, String className, Map<String, String> parameters) throws IOException {
        List<Path> shown = new ArrayList<>();
        for (Path jar : jars) {
            shown.add(jar.toRealPath());
        }
        try (ReadableJars readable = new ReadableJars()) {
            Map<Path, Path> sources = new LinkedHashMap<>();
            for (Path jar : shown) {
                sources.put(jar, readable.sourceOf(jar));
            }
            return plan(sources, JarPlanning.of(shown, className, parameters), className);
        }
    }

    private static Optional<Plan> plan(Map<Path, Path> sources, JarPlanning request, String className)
            throws IOException {
        Process child;
        try {
            ProcessBuilder builder = new ProcessBuilder(command(sources));
            builder.environment().keySet().removeIf(name -> !name.matches("PATH|LANG|LC_.*"));
            child = builder.start();
        } catch (IOException | URISyntaxException | IllegalArgumentException | FileSystemNotFoundException none) {
            return Optional.empty();
        }
        try {
            return hasStarted(child, request) ? Optional.of(answerOf(child, className)) : Optional.empty();
        } finally {
            child.destroyForcibly();
        }
    }

    private static List<String> command(Map<Path, Path> sources) throws IOException, URISyntaxException {
        Path java = Path.of(System.getProperty("java.home")).toRealPath();
        List<Path> own = List.of(placeOf(JarPlanning.class), placeOf(Job.class));
        List<String> words = new ArrayList<>(List.of("bwrap", "--unshare-all", "--unshare-user", "--cap-drop", "ALL"));
        words.addAll(List.of("--new-session", "--die-with-parent", "--dev", "/dev", "--tmpfs", "/tmp"));
        // Root needs no capability to write the kernel's settings.
        words.addAll(List.of("--proc", "/proc", "--remount-ro", "/proc", "--chdir", "/tmp"));
        for (List<?> paths : List.of(SYSTEM, List.of(java), own)) {
            paths.forEach(path -> words.addAll(List.of("--ro-bind-try", path.toString(), path.toString())));
        }
        sources.forEach((jar, source) -> words.addAll(List.of("--ro-bind-try", source.toString(), jar.toString())));
        words.addAll(List.of(java.resolve("bin/java").toString(), "-Dfile.encoding=UTF-8", "-XX:+UseSerialGC"));
        // The JVM's own warnings would go between the answer's bytes.
        words.addAll(List.of("-Xlog:disable", "-XX:+DisplayVMOutputToStderr", "-XX:-UsePerfData"));
        words.addAll(List.of("-XX:TieredStopAtLevel=1", "-cp", own.get(0) + File.pathSeparator + own.get(1)));
        words.add(JarPlanning.class.getName());
        return words;
    }

    private static Path placeOf(Class<?> type) throws IOException, URISyntaxException {
        return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI())
                .toRealPath();
    }

    private static boolean hasStarted(Process child, JarPlanning request) throws IOException {
        try (DataOutputStream out = new DataOutputStream(child.getOutputStream())) {
            request.write(out);
        } catch (IOException hasEnded) {
            // Its output tells how far it got.
        }
        return child.getInputStream().read() == JarPlanning.STARTED;
    }

    private static Plan answerOf(Process child, String className) throws IOException {
        // With the client's own descriptor, the job could empty the file that it leads to.
        Thread copier = new Thread(() -> copyToErrors(child.getErrorStream()), "plan-output");
        copier.setDaemon(true);
        copier.start();
        DataInputStream answer = new DataInputStream(ByteStreams.limit(child.getInputStream(), MOST_ANSWER_BYTES));
        try {
            if (!answer.readBoolean()) {
                throw QuorateException.refused(Untrusted.line(answer.readUTF()));
            }
            return PlanOutline.read(answer);
        } catch (EOFException e) {
            QuorateException refusal = QuorateException.refused(
                    className
                            + " failed to make its plan: its JVM has ended, as after System.exit; have it throw an exception instead");
            refusal.initCause(new PlanExitedException(e));
            throw refusal;
        } finally {
            Uninterruptibles.joinUninterruptibly(copier, Duration.ofSeconds(1));
        }
    }

    private static void copyToErrors(InputStream printed) {
        try {
            printed.transferTo(System.err);
        } catch (IOException childWasKilled) {
            // Nothing more will come.
        }
    }
}
