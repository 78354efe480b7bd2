package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.Linux.AT_FDCWD;

import io.quorate.sandbox.linux.Arguments.Strings;
import io.quorate.sandbox.linux.Descriptor;
import io.quorate.sandbox.linux.Linux;
import io.quorate.sandbox.linux.Puppet;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/**
 * The few steps that must be taken inside a sandbox's namespaces, which a process with threads cannot enter. A deputy in the
 * outer layer takes them, and its children those that need a process among the task's. Only for the tracer's thread.
 */
final class Inside {
    private static final int MOUNT_NAMESPACE = 0x20000;
    private static final int PID_NAMESPACE = 0x20000000;
    private static final int USER_IPC_AND_UTS_NAMESPACES = 0x1c000000;

    /** MS_RDONLY, MS_NOSUID, MS_NODEV and MS_NOEXEC. */
    private static final int ONLY_TO_READ = 15;

    private static final int OPEN_TREE_CLONE = 1;
    private static final int MOVE_MOUNT_F_EMPTY_PATH = 4;
    private static final int PR_SET_NO_NEW_PRIVS = 38;
    private static final int O_RDWR = 2;

    private final Puppet deputy;

    /** Descriptors of the deputy's. The second is of the sandbox's first process, which lasts as long as any other. */
    private final long outerLayer;

    private long innerLayer = -1;

    Inside(long outerPid, int deputyPid) {
        deputy = Puppet.seize(deputyPid);
        outerLayer = deputy.require("pidfd_open", outerPid, 0);
    }

    /**
     * To be called as the first process of the PID namespace is born, so that all others get such numbers.
     *
     * @param mountsProc whether to mount a read-only {@code /proc}, which bubblewrap then binds
     */
    void prepare(int firstPid, OwnNumbers numbers, boolean mountsProc) {
        innerLayer = deputy.require("pidfd_open", firstPid, 0);
        deputy.require("setns", innerLayer, PID_NAMESPACE);
        Puppet child = deputy.fork();
        String last = Integer.toString(numbers.first());
        long setting = child.require("openat", AT_FDCWD, "/proc/sys/kernel/ns_last_pid", Linux.O_WRONLY);
        child.require("write", setting, last, last.length());
        if (mountsProc) {
            child.require("setns", innerLayer, MOUNT_NAMESPACE);
            child.require("mount", "proc", "/proc", "proc", ONLY_TO_READ, 0);
        }
        deputy.finish(child, "exit", 0);
    }

    boolean isPrepared() {
        return innerLayer >= 0;
    }

    /** To be called once bubblewrap has made all mounts. */
    void enter() {
        deputy.require("setns", innerLayer, MOUNT_NAMESPACE);
    }

    /** A handle by which the file system there can be reconfigured. The owner of its namespace may use that from outside. */
    Descriptor pick(String top) {
        return copy(deputy.call("fspick", AT_FDCWD, top, 0));
    }

    private Descriptor copy(long opened) {
        return opened < 0 ? new Descriptor(opened) : Descriptor.copyOf(deputy.pid(), opened);
    }

    /** For TCP and UDP, in the task's network. */
    void holdPorts(Collection<Integer> ports) {
        for (int port : ports) {
            for (int type : List.of(Sockets.SOCK_STREAM, Sockets.SOCK_DGRAM)) {
                if (bind(Sockets.AF_INET6, type, port) != 0) {
                    bind(Sockets.AF_INET, type, port);
                }
            }
        }
    }

    private long bind(int family, int type, int port) {
        ByteBuffer anyAddress = Linux.struct(28).putShort((short) family);
        anyAddress.order(ByteOrder.BIG_ENDIAN).putShort((short) port);
        // Each call of the deputy's costs two stops, and only this one must be its.
        try (Descriptor socket = copy(deputy.call("socket", family, type, 0))) {
            return socket.call("bind", anyAddress, anyAddress.capacity());
        }
    }

    /** Shows a file of the outer layer's at a place of the task's, if both still exist. */
    void mount(String source, String place) {
        deputy.require("setns", outerLayer, MOUNT_NAMESPACE);
        long mount = deputy.call("open_tree", AT_FDCWD, source, OPEN_TREE_CLONE);
        enter();
        deputy.call("move_mount", mount, "", AT_FDCWD, place, MOVE_MOUNT_F_EMPTY_PATH);
        deputy.call("close", mount);
    }

    /** The number that the task's next process would have got. */
    long drawNumber() {
        Puppet child = deputy.fork();
        long number = ThreadStatus.of(child.pid()).innerNumber();
        deputy.finish(child, "exit", 0);
        return number;
    }

    /** Runs {@code mv} to its end. The task may have replaced that, so it has only the task's rights. */
    void move(String from, String to) {
        Puppet child = deputy.fork();
        child.require("setsid");
        child.require("setns", innerLayer, USER_IPC_AND_UTS_NAMESPACES);
        child.require("close_range", 0, Integer.MAX_VALUE, 0);
        for (int stream = 0; stream < 3; stream++) {
            child.require("openat", AT_FDCWD, "/dev/null", O_RDWR);
        }
        child.require("prctl", PR_SET_NO_NEW_PRIVS, 1);
        SocketBarrier.confine(child, List.of());
        String path = "PATH=" + Objects.requireNonNullElse(System.getenv("PATH"), "/usr/bin:/bin");
        Strings command = new Strings(List.of("sh", "-c", "exec mv -fT \"$@\"", "move", from, to));
        deputy.finish(child, "execve", "/bin/sh", command, new Strings(List.of(path)));
    }
}
