package io.quorate.api.simd;

import java.util.List;
import java.util.Optional;

/** Which {@link VectorCode} this process uses. */
public final class LoopChoice {
    private static final int AVX2_BYTES = 32;
    private static final int AVX512_BYTES = 64;

    /** What one question of a job stands for: a hundred lines or so. */
    private static final int BATCH_BYTES = 16 * 1024;

    private static final VectorCode<TextLoops> LINE_FEEDS = new VectorCode<>(
            "line ends", () -> textLoops(AVX2_BYTES).filter(loops -> new LoopDrill(loops).mastersLineFeeds()));
    private static final VectorCode<TextLoops> PARSING = new VectorCode<>(
            "parsing", () -> textLoops(AVX2_BYTES).filter(loops -> new LoopDrill(loops).mastersParsing()));
    private static final VectorCode<Sha256Lanes> SHA_256 = new VectorCode<>(
            "SHA-256",
            () -> textLoops(AVX512_BYTES).map(wideEnough -> loadVectorSha256()).filter(Sha256Drill::masters));
    private static final List<VectorCode<?>> ALL = List.of(LINE_FEEDS, PARSING, SHA_256);

    private LoopChoice() {}

    /** The vector loops, if they are ready to search so many more bytes for LFs. */
    public static Optional<TextLoops> forLineFeeds(int bytes) {
        return LINE_FEEDS.ifReadyFor(bytes);
    }

    public static Optional<Sha256Lanes> forSha256(int bytes) {
        return SHA_256.ifReadyFor(bytes);
    }

    public static TextLoops forParsing() {
        return PARSING.ifReadyFor(BATCH_BYTES).orElseGet(PlainLoops::new);
    }

    public static boolean parsesWithVectors() {
        return PARSING.ifReadyFor(BATCH_BYTES).isPresent();
    }

    /** For an idle process: chooses in the background, without waiting for work. */
    public static void chooseSoon() {
        ALL.forEach(VectorCode::startDrill);
    }

    /** Returns once the choice is final. */
    public static void choose() {
        ALL.forEach(VectorCode::awaitDrill);
    }

    private static Optional<TextLoops> textLoops(int leastWidthBytes) {
        return Optional.of(loadVectorLoops()).filter(loops -> loops.widthBytes() >= leastWidthBytes);
    }

    static TextLoops loadVectorLoops() {
        return load("VectorLoops", TextLoops.class);
    }

    static Sha256Lanes loadVectorSha256() {
        return load("VectorSha256", Sha256Lanes.class);
    }

    /** By name, since these classes are compiled after the others: see the module's pom. */
    private static <T> T load(String name, Class<T> type) {
        try {
            return Class.forName(type.getPackageName() + "." + name)
                    .asSubclass(type)
                    .getDeclaredConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the job API's jar is incomplete", e);
        }
    }
}
