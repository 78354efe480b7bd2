package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Sets;
import com.google.common.io.Resources;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A process with the rights of a sandbox's outer layer that makes the system calls which Java cannot: a JVM can enter no namespace. It sees the
 * child's files, and ends when its input does. Thread-safe.
 */
final class Keeper implements Closeable {
    /** A scratch folder in the sandbox, where a decoy or a copy is made before it is mounted in its place. */
    static final Path FOLDER = Path.of("/dev/.keeper");

    /** For so long a running task may miss a change of the site's. */
    private static final String REFRESH_SECONDS = "0.05";

    /**
     * The numbers of {@code inotify_init1}, {@code inotify_add_watch} and {@code umount2}. Newer calls have one
     * number everywhere.
     */
    private static final Map<String, List<String>> CALLS = Map.of(
            "amd64", List.of("294", "254", "166"),
            "aarch64", List.of("26", "27", "39"),
            "riscv64", List.of("26", "27", "39"),
            "ppc64le", List.of("318", "276", "52"),
            "s390x", List.of("324", "285", "52"));

    private final Process process;
    private final BiMap<StandIn, String> keys = HashBiMap.create();
    private final Set<StandIn> met = new LinkedHashSet<>();
    private long nextKey;

    /** It loads its program from the child's files, so it must have answered once before a job's code runs. */
    Keeper(long outerPid, long innerPid) throws IOException {
        List<String> command = new ArrayList<>(List.of("nsenter", "--target", Long.toString(outerPid)));
        command.addAll(List.of("--user", "--mount=/proc/" + innerPid + "/ns/mnt", "--net", "--preserve-credentials"));
        command.addAll(
                List.of("perl", "-e", Resources.toString(Resources.getResource(Keeper.class, "keeper.pl"), UTF_8)));
        command.addAll(calls());
        command.addAll(List.of(REFRESH_SECONDS, FOLDER.resolve("cover").toString()));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().keySet().retainAll(List.of("PATH"));
        process = builder.start();
    }

    /** For the outer layer. It fails on a machine that could start no keeper. */
    static String trialScript() throws IOException {
        calls();
        return "nsenter --version > /dev/null; perl -MErrno -MFcntl -MSocket -e 1\n";
    }

    private static List<String> calls() throws IOException {
        String processor = System.getProperty("os.arch");
        if (!CALLS.containsKey(processor)) {
            throw new IOException("the sandbox does not know the system calls of " + processor);
        }
        return CALLS.get(processor);
    }

    /** Places these, and releases all others. */
    synchronized void keep(Set<StandIn> wanted) throws IOException {
        for (StandIn gone : List.copyOf(Sets.difference(keys.keySet(), wanted))) {
            request("release", keys.get(gone));
            keys.remove(gone);
        }
        for (StandIn added : List.copyOf(Sets.difference(wanted, keys.keySet()))) {
            keys.put(added, Long.toString(nextKey++));
            added.placeWith(this, keys.get(added));
        }
    }

    /** Those that a task has met, though they may have been released since. */
    synchronized List<StandIn> met() throws IOException {
        request("look");
        return List.copyOf(met);
    }

    /** Returns once it is done. An argument is an array of bytes, or stands for its text. */
    synchronized void request(String verb, Object... arguments) throws IOException {
        StringBuilder line = new StringBuilder(verb);
        for (Object argument : arguments) {
            byte[] bytes =
                    argument instanceof byte[] raw ? raw : argument.toString().getBytes(UTF_8);
            line.append(' ').append(HexFormat.of().formatHex(bytes));
        }
        process.outputWriter(UTF_8).append(line).append('\n').flush();
        String answer = process.inputReader(UTF_8).readLine();
        if (answer == null || !answer.startsWith("OK")) {
            close();
            throw new IOException("the keeper of a task's sandbox has ended" + (answer == null ? "" : ": " + answer));
        }
        Splitter.on(' ').splitToStream(answer).skip(1).map(keys.inverse()::get).forEach(met::add);
    }

    boolean isAlive() {
        return process.isAlive();
    }

    /** Every later request fails. */
    @Override
    public void close() {
        process.toHandle().destroyForcibly();
    }
}
