package io.quorate.kernel;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;

/**
 * The bytes that are hashed. Numbers are big-endian; text is its length (4) and its UTF-16 units.
 *
 * <pre>
 * segment   its records (see Records), ordered by key and value
 * task      | 1 | segments (4) | partition (4), segment digest (32) ... | counters |
 * last task | 2 | length of the part (8) | SHA-256 of the part (32) | counters |
 * failure   | 3 | exception class | class, method, line (4) of each of the job's frames ... |
 * counters  | count (4) | name, value (8) ... |, ordered by name
 * </pre>
 *
 * Empty segments are left out, so that they cost nothing.
 */
final class CanonicalDigests {
    /** Enough to tell failures apart, and far below the depth at which a JVM cuts traces short. */
    private static final int MAX_FRAMES = 32;

    private static final String KERNEL_PACKAGE = "io.quorate.kernel.";
    private static final List<String> CALLERS_OF_JOB = List.of(
            JobRunner.class.getName(),
            SegmentWriter.class.getName(),
            CollectedOutput.class.getName(),
            DealingContext.class.getName(),
            LoadedJob.class.getName());

    private final MessageDigest sha256 = sha256();

    private CanonicalDigests(int kind) {
        sha256.update((byte) kind);
    }

    static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    static Digest ofSegments(SegmentDigests segments, SortedMap<String, Long> counters) {
        CanonicalDigests hash = new CanonicalDigests(1);
        hash.addInt(segments.size());
        segments.addTo(hash.sha256);
        return hash.finishWith(counters);
    }

    static Digest ofPart(long lengthBytes, Digest partSha256, SortedMap<String, Long> counters) {
        CanonicalDigests hash = new CanonicalDigests(2);
        hash.addLong(lengthBytes);
        hash.sha256.update(partSha256.toArray());
        return hash.finishWith(counters);
    }

    /** Messages are left out because they hold paths, addresses and the JDK's changing wording. */
    static Digest ofFailure(Throwable thrown) {
        CanonicalDigests hash = new CanonicalDigests(3);
        // A failing static initialiser throws the one at its first use in a JVM, and the other ever after.
        Class<?> type = thrown instanceof ExceptionInInitializerError ? NoClassDefFoundError.class : thrown.getClass();
        hash.addText(type.getName());
        // Where a stack runs out depends on the machine and on what has been compiled.
        if (!(thrown instanceof StackOverflowError)) {
            for (StackTraceElement frame : framesOfJob(thrown.getStackTrace())) {
                hash.addText(frame.getClassName());
                hash.addText(frame.getMethodName());
                hash.addInt(frame.getLineNumber());
            }
        }
        return Digest.of(hash.sha256.digest(), 0);
    }

    /** Whatever lies beneath the frame that called the job is the kernel's or the engine's. */
    private static List<StackTraceElement> framesOfJob(StackTraceElement[] frames) {
        return Arrays.stream(frames)
                .takeWhile(frame -> !CALLERS_OF_JOB.contains(frame.getClassName()))
                .filter(frame -> !isKernel(frame) && !isJdkOrApi(frame))
                .limit(MAX_FRAMES)
                .toList();
    }

    private static boolean isKernel(StackTraceElement frame) {
        return frame.getClassName().startsWith(KERNEL_PACKAGE);
    }

    private static boolean isJdkOrApi(StackTraceElement frame) {
        String name = frame.getClassName();
        // A job's jar is never a named module. Reflection's generated classes are in none either.
        return frame.getModuleName() != null || name.startsWith("jdk.") || name.startsWith("io.quorate.api.");
    }

    private Digest finishWith(SortedMap<String, Long> counters) {
        addInt(counters.size());
        counters.forEach((name, value) -> {
            addText(name);
            addLong(value);
        });
        return Digest.of(sha256.digest(), 0);
    }

    private void addInt(int value) {
        sha256.update(ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
    }

    private void addLong(long value) {
        sha256.update(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
    }

    private void addText(String text) {
        addInt(text.length());
        ByteBuffer units = ByteBuffer.allocate(text.length() * Character.BYTES);
        units.asCharBuffer().put(text);
        sha256.update(units.array());
    }
}
