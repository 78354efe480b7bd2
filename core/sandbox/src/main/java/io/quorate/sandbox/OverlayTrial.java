package io.quorate.sandbox;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Asks Linux whether a folder can lie under an overlay. FUSE can; FAT and {@code proc} cannot. Thread-safe. */
final class OverlayTrial {
    /** A failure is not remembered, since it may have had a passing cause. */
    private static final Set<String> PASSED = ConcurrentHashMap.newKeySet();

    private OverlayTrial() {}

    static boolean succeedsOn(Path folder, Mounts mounts) throws IOException {
        String key = mounts.deviceAt(folder).orElse("") + folder;
        if (PASSED.contains(key)) {
            return true;
        }
        List<String> command = new ArrayList<>(List.of("bwrap", "--unshare-user", "--ro-bind", "/", "/"));
        command.addAll(List.of("--overlay-src", folder.toString(), "--tmp-overlay", folder.toString(), "true"));
        Process trial = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        if (trial.onExit().join().exitValue() == 0) {
            PASSED.add(key);
        }
        return PASSED.contains(key);
    }
}
