package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.Linux.AT_FDCWD;

import io.quorate.sandbox.linux.Descriptor;
import io.quorate.sandbox.linux.Linux;
import io.quorate.sandbox.linux.Puppet;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The few steps that must be taken inside a sandbox's namespaces, which a process with threads cannot enter. A deputy in the
 * outer layer makes the single calls, and {@code nsenter} runs what needs a process among the task's. Only for the tracer's thread.
 */
final class Inside {
    private static final int MOUNT_NAMESPACE = 0x20000;
    private static final int OPEN_TREE_CLONE = 1;
    private static final int MOVE_MOUNT_F_EMPTY_PATH = 4;

    private final long outerPid;
    private final int deputyPid;
    private final Puppet deputy;

    /** The sandbox's first process, which lasts as long as any other. */
    private int firstPid;

    /** Descriptors of the deputy's. */
    private long outerLayer;

    private long innerLayer;

    Inside(long outerPid, int deputyPid) throws IOException {
        this.outerPid = outerPid;
        this.deputyPid = deputyPid;
        this.deputy = Puppet.seize(deputyPid);
    }

    /**
     * To be called as the first process of the PID namespace is born, so that all others get such numbers.
     *
     * @param mountsProc whether to mount a read-only {@code /proc}, which bubblewrap then binds
     */
    void prepare(int pid, OwnNumbers numbers, boolean mountsProc) throws IOException {
        firstPid = pid;
        String mount = mountsProc ? "; mount -n -t proc -o ro,nosuid,nodev,noexec proc /proc" : "";
        String script = "echo " + numbers.first() + " > /proc/sys/kernel/ns_last_pid" + mount;
        if (!succeeds(asOuterLayer("--pid", "--mount", "sh", "-ec", script))) {
            throw new IOException("nsenter could not run this among the task's processes: " + script);
        }
    }

    boolean isPrepared() {
        return firstPid != 0;
    }

    /** To be called once bubblewrap has made all mounts. */
    void enter() throws IOException {
        outerLayer = deputy.require("pidfd_open", outerPid, 0);
        innerLayer = deputy.require("pidfd_open", firstPid, 0);
        deputy.require("setns", innerLayer, MOUNT_NAMESPACE);
    }

    /** A handle by which the file system there can be reconfigured. The owner of its namespace may use that from outside. */
    Descriptor pick(String top) throws IOException {
        long picked = deputy.call("fspick", AT_FDCWD, top, 0);
        try (Descriptor handle = new Descriptor(Linux.call("pidfd_open", deputyPid, 0))) {
            return new Descriptor(picked < 0 ? picked : handle.call("pidfd_getfd", picked, 0));
        }
    }

    /** For TCP and UDP, in the task's network. */
    void holdPorts(Collection<Integer> ports) throws IOException {
        for (int port : ports) {
            for (int type : List.of(Sockets.SOCK_STREAM, Sockets.SOCK_DGRAM)) {
                var unused = binds(Sockets.AF_INET6, type, port) || binds(Sockets.AF_INET, type, port);
            }
        }
    }

    private boolean binds(int family, int type, int port) throws IOException {
        ByteBuffer anyAddress = Linux.struct(28).putShort((short) family);
        anyAddress.order(ByteOrder.BIG_ENDIAN).putShort((short) port);
        return deputy.call("bind", deputy.call("socket", family, type, 0), anyAddress, anyAddress.capacity()) == 0;
    }

    /** Shows a file of the outer layer's at a place of the task's, if both still exist. */
    void bind(String source, String place) {
        try {
            deputy.call("setns", outerLayer, MOUNT_NAMESPACE);
            long mount = deputy.call("open_tree", AT_FDCWD, source, OPEN_TREE_CLONE);
            if (deputy.call("setns", innerLayer, MOUNT_NAMESPACE) == 0) {
                deputy.call("move_mount", mount, "", AT_FDCWD, place, MOVE_MOUNT_F_EMPTY_PATH);
            }
            deputy.call("close", mount);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean hasUsedUp(OwnNumbers numbers) {
        return succeeds(asOuterLayer("--pid", "sh", "-c", "test $$ -lt %d -o $$ -gt %d".formatted(numbers.first(), numbers.last())));
    }

    /** Whether {@code mv} succeeds. The task may have replaced that, so it has only the task's rights. */
    boolean moves(String from, String to) {
        // The JDK would spell the paths in its locale. A dot keeps the shell from dropping a line end.
        String script = "from=$(printf \"$1.\"); to=$(printf \"$2.\"); shift 2; exec \"$@\" \"${from%.}\" \"${to%.}\"";
        List<String> command = asOuterLayer("sh", "-c", script, "move", inOctal(from), inOctal(to), "setsid");
        command.addAll(nsenter("--user", "--pid", "--mount", "--net", "--ipc", "--uts", "mv", "-fT"));
        return succeeds(command);
    }

    private static String inOctal(String path) {
        return path.chars().mapToObj("\\%03o"::formatted).collect(Collectors.joining());
    }

    private List<String> asOuterLayer(String... words) {
        List<String> command = nsenter("--user=/proc/" + outerPid + "/ns/user");
        command.addAll(List.of(words));
        return command;
    }

    private List<String> nsenter(String... words) {
        List<String> command = new ArrayList<>(List.of("nsenter", "--preserve-credentials", "--target=" + firstPid));
        command.addAll(List.of(words));
        return command;
    }

    private static boolean succeeds(List<String> command) {
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectErrorStream(true);
        builder.environment().keySet().retainAll(List.of("PATH"));
        try {
            return builder.start().waitFor() == 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new IllegalStateException("nothing interrupts a tracer", e);
        }
    }
}
