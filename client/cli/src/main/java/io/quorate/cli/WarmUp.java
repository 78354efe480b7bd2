package io.quorate.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Ed25519;
import io.quorate.transport.Dialer;
import io.quorate.transport.wire.LookupReply;
import java.util.List;

/** Loads TLS, signatures and messages on other cores, while the command line and the federation's file are parsed. */
final class WarmUp {
    private final List<Thread> threads = List.of(new Thread(Dialer::warmUp), new Thread(WarmUp::signOnce));

    void start() {
        threads.forEach(Thread::start);
    }

    /** Call before using those libraries: two threads that initialise the same classes can deadlock. */
    void await() {
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }

    private static void signOnce() {
        ByteString anyKey = Digests.sha256(ByteString.EMPTY);
        new Ed25519()
                .sign(
                        anyKey,
                        ByteString.copyFromUtf8(LookupReply.getDescriptor().getFullName()));
    }
}
