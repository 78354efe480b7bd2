package io.quorate.sandbox.keeper;

import io.quorate.sandbox.linux.Linux;
import io.quorate.sandbox.linux.Puppet;
import java.nio.ByteBuffer;
import java.util.Collection;

/**
 * Has Landlock keep a process and all that it starts from the Unix sockets that others have made, whatever their paths. That holds
 * even for a task that deceives its keeper. It also forbids mounts, so it must come after bubblewrap's.
 */
final class SocketBarrier {
    /** The first version of Landlock that knows such sockets. */
    private static final int LEAST_VERSION = 9;

    private static final int ASK_FOR_VERSION = 1;
    private static final int RULE_FOR_A_PATH = 1;

    /** To link and rename between folders, which Landlock forbids wherever no rule allows it. */
    private static final long REFER = 1 << 13;

    private static final long RESOLVE_UNIX = 1 << 16;

    private SocketBarrier() {}

    static boolean isPossible() {
        return Linux.call("landlock_create_ruleset", 0, 0, ASK_FOR_VERSION) >= LEAST_VERSION;
    }

    /** @param reachable the sockets that it may call all the same */
    static void confine(Puppet process, Collection<String> reachable) {
        if (!isPossible()) {
            return;
        }
        ByteBuffer handled = Linux.struct(Long.BYTES).putLong(REFER | RESOLVE_UNIX);
        long rules = process.require("landlock_create_ruleset", handled, handled.capacity(), 0);
        allow(process, rules, "/", REFER);
        reachable.forEach(socket -> allow(process, rules, socket, RESOLVE_UNIX));
        process.require("landlock_restrict_self", rules, 0);
        process.call("close", rules);
    }

    private static void allow(Puppet process, long rules, String path, long rights) {
        long file = process.call("openat", Linux.AT_FDCWD, path, Linux.O_PATH);
        // The site may have deleted a socket since.
        if (file >= 0) {
            process.require(
                    "landlock_add_rule",
                    rules,
                    RULE_FOR_A_PATH,
                    Linux.struct(12).putLong(rights).putInt((int) file),
                    0);
            process.call("close", file);
        }
    }
}
