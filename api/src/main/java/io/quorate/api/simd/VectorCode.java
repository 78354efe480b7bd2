package io.quorate.api.simd;

import com.sun.management.ThreadMXBean;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Holds some vector code back until it is compiled, since it is many times slower than plain code before. Once the
 * process has had enough work for it, a thread of its own drills it. The figures are in journal/vector-instructions.md.
 */
final class VectorCode<T> {
    /** JDK 25 is the first that was measured to gain. JDK 17 cannot turn a mask into bits quickly. */
    private static final boolean IS_POSSIBLE = Runtime.version().feature() >= 25
            && "amd64".equals(System.getProperty("os.arch"))
            && ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent();

    /** A process that runs only tiny jobs would never earn back the drill's CPU time. */
    private static final int DRILL_AFTER_BYTES = 64 << 20;

    /** The JVM's last compiler takes up a method after 15,000 calls at most. */
    private static final int CALLS_IN_A_TURN = 50;

    /** With the pauses, over half a minute for a compiler that has much else to do. */
    private static final int TURNS = 400;

    private static final long PAUSE_GROWTH_NANOS = 500_000;

    private final String purpose;
    private final Supplier<Optional<T>> drill;
    private final AtomicLong bytesSeen = new AtomicLong();
    private volatile Optional<T> ready = Optional.empty();
    private boolean isDrilled;

    /** @param drill gives the code if it is compiled, and agrees with the plain code */
    VectorCode(String purpose, Supplier<Optional<T>> drill) {
        this.purpose = purpose;
        this.drill = drill;
    }

    /** Never waits. */
    Optional<T> ifReadyFor(int bytes) {
        if (IS_POSSIBLE && bytesSeen.get() < DRILL_AFTER_BYTES) {
            long before = bytesSeen.getAndAdd(bytes);
            if (before < DRILL_AFTER_BYTES && before + bytes >= DRILL_AFTER_BYTES) {
                Thread thread = new Thread(this::awaitDrill, "vector-warm-up");
                // Not the loader of the job that happens to ask.
                thread.setContextClassLoader(VectorCode.class.getClassLoader());
                thread.setDaemon(true);
                thread.start();
            }
        }
        return ready;
    }

    void startDrill() {
        ifReadyFor(DRILL_AFTER_BYTES);
    }

    synchronized void awaitDrill() {
        if (IS_POSSIBLE && !isDrilled) {
            isDrilled = true;
            ready = drill.get();
            System.getLogger(VectorCode.class.getName())
                    .log(Level.INFO, "Vector instructions for {0}: {1}", purpose, ready.isPresent() ? "on" : "off");
        }
    }

    /**
     * Repeats the exercise until the JVM has turned it into vector instructions, and says whether it has. Until then every
     * vector is an object, so it is ready when it allocates nothing. Unlike a timing, that holds under any load.
     */
    static boolean compiles(Runnable exercise) {
        if (!(ManagementFactory.getThreadMXBean() instanceof ThreadMXBean threads)
                || !threads.isThreadAllocatedMemorySupported()
                || !threads.isThreadAllocatedMemoryEnabled()) {
            return false;
        }
        for (int turn = 0; turn < TURNS; turn++) {
            long allocated = threads.getCurrentThreadAllocatedBytes();
            for (int call = 0; call < CALLS_IN_A_TURN; call++) {
                exercise.run();
            }
            if (threads.getCurrentThreadAllocatedBytes() == allocated) {
                return true;
            }
            LockSupport.parkNanos(turn * PAUSE_GROWTH_NANOS);
        }
        return false;
    }
}
