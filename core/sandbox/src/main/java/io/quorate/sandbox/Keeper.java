package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * A process in a sandbox's outer layer that makes the system calls which Java cannot: a JVM can enter no namespace. It sees the
 * child's files, and ends when its input does. Thread-safe.
 */
final class Keeper implements Closeable {
    /** What a task may have touched: a decoy, or a watched file. */
    enum Tripwire {
        SOCKET,
        FILE
    }

    /** For so long a running task may miss a change of the site's. */
    private static final String REFRESH_SECONDS = "0.05";

    /** The numbers of {@code inotify_init1} and {@code inotify_add_watch}. Newer calls have one number everywhere. */
    private static final Map<String, List<String>> INOTIFY_CALLS = Map.of(
            "amd64", List.of("294", "254"),
            "aarch64", List.of("26", "27"),
            "riscv64", List.of("26", "27"),
            "ppc64le", List.of("318", "276"),
            "s390x", List.of("324", "285"));

    private final Process process;

    Keeper(long outerPid, long innerPid) throws IOException {
        List<String> command = new ArrayList<>(List.of("nsenter", "--target", Long.toString(outerPid)));
        command.addAll(List.of("--user", "--mount", "--net", "--preserve-credentials", "perl", "-e"));
        command.add(Resources.toString(Resources.getResource(Keeper.class, "keeper.pl"), UTF_8));
        command.add("/proc/" + innerPid + "/root");
        command.addAll(inotifyCalls());
        command.add(REFRESH_SECONDS);
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().keySet().retainAll(List.of("PATH"));
        process = builder.start();
    }

    /** For the outer layer. It fails on a machine that could start no keeper. */
    static String trialScript() throws IOException {
        inotifyCalls();
        return "nsenter --version > /dev/null; perl -MFcntl -MSocket -e 1\n";
    }

    private static List<String> inotifyCalls() throws IOException {
        String processor = System.getProperty("os.arch");
        if (!INOTIFY_CALLS.containsKey(processor)) {
            throw new IOException("the sandbox does not know the system calls of " + processor);
        }
        return INOTIFY_CALLS.get(processor);
    }

    /** Returns once it is done. An argument is an array of bytes, or stands for its text. */
    void request(String verb, Object... arguments) throws IOException {
        exchange(verb, arguments);
    }

    boolean isTripped(Tripwire tripwire) throws IOException {
        return exchange("look").contains(tripwire.name());
    }

    private synchronized List<String> exchange(String verb, Object... arguments) throws IOException {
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
        return Splitter.on(' ').splitToList(answer);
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
