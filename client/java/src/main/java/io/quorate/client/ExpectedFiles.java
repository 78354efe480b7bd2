package io.quorate.client;

import io.quorate.api.HiddenFiles;
import io.quorate.protocol.wire.Manifest;
import java.nio.file.FileSystems;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;

/**
 * The files without which a dataset must not be bound. Each line is a path inside the dataset, or a glob such as
 * {@code bank-07/*.csv} that some file must match. Blank lines, and those that start with #, are skipped. An empty or
 * hidden file gives a job nothing to read, so it matches nothing.
 */
final class ExpectedFiles {
    private final Map<String, PathMatcher> globs = new LinkedHashMap<>();

    ExpectedFiles(List<String> lines) {
        for (String line : lines) {
            String glob = line.strip();
            if (glob.isEmpty() || glob.startsWith("#")) {
                continue;
            }
            try {
                globs.put(glob, FileSystems.getDefault().getPathMatcher("glob:" + glob));
            } catch (PatternSyntaxException e) {
                throw QuorateException.refused("the expected file '" + glob + "' is no glob: " + e.getDescription());
            }
        }
        if (globs.isEmpty()) {
            throw QuorateException.refused("the list of expected files is empty; write one path or glob on each line");
        }
    }

    /** @param subject begins the sentence that names what is missing */
    void requireAmong(Manifest manifest, String subject) {
        Set<String> delivered = manifest.getFilesList().stream()
                .filter(file -> file.getLengthBytes() > 0 && !HiddenFiles.isHidden(file.getPath()))
                .map(file -> file.getPath())
                .collect(Collectors.toSet());
        List<String> missing = globs.keySet().stream()
                .filter(glob -> !delivered.contains(glob)
                        && delivered.stream().noneMatch(path -> matches(globs.get(glob), path)))
                .toList();
        if (!missing.isEmpty()) {
            throw QuorateException.refused(subject + " lacks " + String.join(", ", missing)
                    + " (an empty or hidden file does not count). Deliver what is missing to every site and repeat"
                    + " this, or add it to a bound dataset with `quorate dataset derive`");
        }
    }

    private static boolean matches(PathMatcher glob, String path) {
        try {
            return glob.matches(Path.of(path));
        } catch (InvalidPathException notInThisLocale) {
            return false;
        }
    }
}
