package io.quorate.bench.rig;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.nio.file.Path;

/**
 * A virtual machine gets each page from its host on first use, which can cost many times what a later use does.
 * Whichever contender came upon such pages would pay for them.
 */
public final class Memory {
    private Memory() {}

    /** Uses this much once and gives it back, in a JVM that does nothing else. */
    public static void touch(long bytes) throws IOException, InterruptedException {
        Process toucher = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseParallelGC",
                        "-XX:+UseTransparentHugePages",
                        "-XX:+AlwaysPreTouch",
                        "-Xms" + bytes,
                        "-Xmx" + bytes,
                        "-version")
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        checkState(toucher.waitFor() == 0, "that much memory could not be touched; lower --touch");
    }
}
