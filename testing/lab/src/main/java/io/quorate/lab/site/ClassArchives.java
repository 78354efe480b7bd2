package io.quorate.lab.site;

import com.google.common.hash.Hashing;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Finds the archives of parsed classes that {@code testing/scripts/archive-classes} has made for the lab's processes. An
 * archive is named after its JDK and classpath, so a process whose build or Spark is another starts without one.
 */
final class ClassArchives {
    /** Set by that script, which makes each archive from the lists of the classes that its processes have loaded. */
    private static final boolean IS_RECORDING = System.getenv("QUORATE_RECORD_CLASSES") != null;

    private ClassArchives() {}

    /** @param variant tells apart the processes that get different classpaths from this one */
    static List<String> options(String variant, List<String> classpath) {
        String root = System.getProperty("quorate.root");
        if (root == null) {
            return List.of();
        }
        String build = classpath.stream()
                .map(entry -> entry + " " + new File(entry.replaceFirst("\\*$", "")).lastModified())
                .collect(Collectors.joining("\n", System.getProperty("java.home") + Runtime.version(), variant));
        String name = Hashing.farmHashFingerprint64().hashUnencodedChars(build).toString();
        Path stem = Path.of(root, "target", "archives", name).toAbsolutePath();
        if (IS_RECORDING) {
            return List.of("-XX:DumpLoadedClassList=" + stem + ".%p.list");
        }
        // Spark would split an executor's option at a space.
        return Files.exists(Path.of(stem + ".jsa")) && !root.contains(" ")
                ? List.of("-XX:SharedArchiveFile=" + stem + ".jsa")
                : List.of();
    }
}
