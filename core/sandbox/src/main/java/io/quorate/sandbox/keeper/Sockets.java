package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.Errno.EADDRINUSE;
import static io.quorate.sandbox.linux.Errno.ECONNREFUSED;
import static io.quorate.sandbox.linux.Errno.EPROTOTYPE;
import static io.quorate.sandbox.linux.FileView.MACHINE;
import static io.quorate.sandbox.linux.Linux.AT_FDCWD;
import static io.quorate.sandbox.linux.Linux.AT_SYMLINK_NOFOLLOW;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.quorate.sandbox.keeper.Encounter.Kind;
import io.quorate.sandbox.keeper.Walk.Place;
import io.quorate.sandbox.linux.Descriptor;
import io.quorate.sandbox.linux.FileStatus.FileType;
import io.quorate.sandbox.linux.Linux;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Set;

/** Notices a task that calls a socket of the site's, and notes the ports that it calls. */
final class Sockets {
    static final int AF_UNIX = 1;
    static final int AF_INET = 2;
    static final int AF_INET6 = 10;
    static final int SOCK_STREAM = 1;
    static final int SOCK_DGRAM = 2;

    /** Of a {@code struct sockaddr_storage}. Linux refuses a longer address. */
    private static final int ADDRESS_BYTES = 128;

    /** @param name the bytes after the family */
    record Address(int family, String name) {
        static Address of(ByteBuffer bytes) {
            return bytes.limit() <= Short.BYTES
                    ? new Address(0, "")
                    : new Address(
                            bytes.getShort(0), Linux.text(bytes, bytes.limit()).substring(Short.BYTES));
        }

        static Address at(Tracee thread, long address, int length) {
            return of(thread.memory(address, Math.max(0, Math.min(length, ADDRESS_BYTES))));
        }

        boolean isInternet() {
            return (family == AF_INET || family == AF_INET6) && name.length() >= 2;
        }

        int port() {
            return name.charAt(0) << 8 | name.charAt(1);
        }

        boolean isFile() {
            return family == AF_UNIX && !name.startsWith("\0");
        }

        /** Linux prints a zero byte as an at sign. */
        boolean isAbstractOfTheSite() {
            return family == AF_UNIX
                    && !isFile()
                    && MACHINE.content("/proc/net/unix").contains(" " + name.replace('\0', '@') + "\n");
        }

        Place place(Tracee thread) {
            return new Place(thread, AT_FDCWD, Linux.untilZero(name));
        }
    }

    private final Set<String> reachable;
    private final Walk walk;
    private final Changes changes;
    private final Encounters met;
    /** Those that Linux has picked for the task. A call to one is meant for no service of the site's. */
    private final BitSet randomPorts = new BitSet();

    Sockets(Layout layout, Walk walk, Changes changes, Encounters met) {
        this.reachable = Paths.of(layout.reachableSockets());
        this.walk = walk;
        this.changes = changes;
        this.met = met;
    }

    Handling bind(Tracee thread, int descriptor, Address address) {
        if (address.isInternet() && address.port() == 0) {
            return Handling.watch(result -> noteRandomPort(thread, descriptor));
        }
        if (address.isFile()) {
            return changes.write(walk.follow(address.place(thread), AT_SYMLINK_NOFOLLOW), false);
        }
        return address.isAbstractOfTheSite() ? new Handling.Answer(EADDRINUSE) : Handling.PASS;
    }

    private void noteRandomPort(Tracee thread, int descriptor) {
        ByteBuffer bound = Linux.struct(ADDRESS_BYTES);
        try (Descriptor socket = thread.copyOfSocket(descriptor)) {
            if (socket.call("getsockname", bound, Linux.struct(Integer.BYTES).putInt(0, ADDRESS_BYTES)) == 0) {
                randomPorts.set(Address.of(bound).port());
            }
        }
    }

    Handling call(Tracee thread, Address address) {
        if (address.isInternet()) {
            met.meetIf(!randomPorts.get(address.port()), Kind.PORT, address.port());
        } else if (address.isFile()) {
            String path = walk.follow(address.place(thread), 0);
            if (isOffLimits(path) && isServed(path)) {
                met.meet(Kind.SOCKET, path);
                return new Handling.Answer(ECONNREFUSED);
            }
        } else {
            met.meetIf(address.isAbstractOfTheSite(), Kind.SOCKET, "");
        }
        return Handling.PASS;
    }

    Handling send(Tracee thread, long[] messages) {
        for (long message : messages) {
            ByteBuffer header = thread.struct(message, 12);
            if (call(thread, Address.at(thread, header.getLong(0), header.getInt(8)))
                    instanceof Handling.Answer refusal) {
                return refusal;
            }
        }
        return Handling.PASS;
    }

    private boolean isOffLimits(String path) {
        return walk.views().isShown(path)
                && MACHINE.target(path).is(FileType.SOCKET)
                && !(reachable.contains(path) && isStillMounted(path));
    }

    /** The {@link SocketBarrier} opens only the inode that was mounted there at the start. */
    private boolean isStillMounted(String socket) {
        return walk.views().task().status(socket).isMounted() && !walk.views().isCutOff(socket, FileType.SOCKET);
    }

    /** The service notices nothing of this, whatever its type. */
    private static boolean isServed(String path) {
        try (Descriptor probe = new Descriptor(Linux.call("socket", AF_UNIX, SOCK_DGRAM | Linux.O_CLOEXEC, 0));
                Descriptor file = MACHINE.open(path, Linux.O_PATH)) {
            byte[] name = ("/proc/self/fd/" + file.number()).getBytes(ISO_8859_1);
            ByteBuffer address = Linux.struct(Short.BYTES + name.length)
                    .putShort((short) AF_UNIX)
                    .put(name);
            long result = probe.required("socket").call("connect", address, address.capacity());
            return result == 0 || result == EPROTOTYPE;
        }
    }
}
