package io.quorate.api.simd;

import java.lang.System.Logger.Level;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses this process's loops. Vector code is a hundred times slower until it is compiled, so no task runs it before
 * that: once the process has read enough text, a thread takes each loop through a {@link LoopDrill}, and only then puts
 * it to use. The figures are in journal/vector-instructions.md.
 */
public final class LoopChoice {
    /** The first that was measured to gain. JDK 17 cannot turn a mask into bits quickly. */
    private static final int FIRST_JDK = 25;

    private static final String MODULE = "jdk.incubator.vector";

    /** A process that runs only tiny jobs would never earn back the drills' CPU time. */
    private static final long DRILL_AFTER_BYTES = 64L << 20;

    private static final TextLoops PLAIN = new PlainLoops();
    private static final boolean IS_POSSIBLE = Runtime.version().feature() >= FIRST_JDK
            && "amd64".equals(System.getProperty("os.arch"))
            && ModuleLayer.boot().findModule(MODULE).isPresent();

    private static final AtomicLong bytesRead = new AtomicLong();
    private static volatile Optional<TextLoops> forLineFeeds = Optional.empty();
    private static volatile Optional<TextLoops> forParsing = Optional.empty();
    private static boolean isChosen;

    private LoopChoice() {}

    /** The vector loops, if they are ready to search so many more bytes for LFs. */
    public static Optional<TextLoops> forLineFeeds(int bytes) {
        if (IS_POSSIBLE && bytesRead.get() < DRILL_AFTER_BYTES) {
            long before = bytesRead.getAndAdd(bytes);
            if (before < DRILL_AFTER_BYTES && before + bytes >= DRILL_AFTER_BYTES) {
                Thread thread = new Thread(LoopChoice::choose, "vector-warm-up");
                thread.setDaemon(true);
                thread.start();
            }
        }
        return forLineFeeds;
    }

    public static TextLoops forParsing() {
        return forParsing.orElse(PLAIN);
    }

    public static boolean parsesWithVectors() {
        return forParsing.isPresent();
    }

    /** By name, since that class is compiled after the others: see the module's pom. */
    static TextLoops loadVectorLoops() {
        try {
            return Class.forName(LoopChoice.class.getPackageName() + ".VectorLoops")
                    .asSubclass(TextLoops.class)
                    .getDeclaredConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the job API's jar is incomplete", e);
        }
    }

    /** Returns once the choice is final. */
    public static synchronized void choose() {
        if (isChosen || !IS_POSSIBLE) {
            return;
        }
        isChosen = true;
        TextLoops vectors = loadVectorLoops();
        LoopDrill drill = new LoopDrill(vectors);
        if (vectors.widthBytes() >= TextLoops.WINDOW_BYTES && drill.mastersParsing()) {
            forParsing = Optional.of(vectors);
        }
        if (vectors.widthBytes() >= TextLoops.WINDOW_BYTES / 2 && drill.mastersLineFeeds()) {
            forLineFeeds = Optional.of(vectors);
        }
        System.getLogger(LoopChoice.class.getName())
                .log(
                        Level.INFO,
                        "Vector instructions for line ends: {0}; for parsing: {1}",
                        forLineFeeds.isPresent(),
                        forParsing.isPresent());
    }
}
