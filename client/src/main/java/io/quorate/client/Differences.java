package io.quorate.client;

import com.google.common.collect.Sets;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How one site's copy of a dataset differs from the right one. */
record Differences(Manifest right, Manifest copy) {
    /** Enough to see a pattern, such as one bank's files, in one line of a terminal or a log. */
    private static final int NAMED_OF_EACH_KIND = 10;

    /** Of the right manifest's files that the copy lacks, or has with other bytes. */
    BitSet positions() {
        Set<ManifestFile> held = new HashSet<>(copy.getFilesList());
        BitSet positions = new BitSet();
        for (int index = 0; index < right.getFilesCount(); index++) {
            positions.set(index, !held.contains(right.getFiles(index)));
        }
        return positions;
    }

    /** For example: {@code lacks bank-07; has other bytes in bank-21; has in addition bank-07.tmp}. */
    String describe() {
        Set<String> theirs = pathsOf(copy);
        Map<Boolean, List<String>> wrong = positions().stream()
                .mapToObj(index -> right.getFiles(index).getPath())
                .collect(Collectors.partitioningBy(theirs::contains));
        return Stream.of(
                        name("lacks", wrong.get(false)),
                        name("has other bytes in", wrong.get(true)),
                        name("has in addition", List.copyOf(Sets.difference(theirs, pathsOf(right)))))
                .flatMap(Optional::stream)
                .collect(Collectors.joining("; "));
    }

    private static Set<String> pathsOf(Manifest manifest) {
        return manifest.getFilesList().stream()
                .map(ManifestFile::getPath)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static Optional<String> name(String verb, List<String> paths) {
        int unnamed = paths.size() - NAMED_OF_EACH_KIND;
        String named =
                paths.stream().limit(NAMED_OF_EACH_KIND).map(Untrusted::line).collect(Collectors.joining(", "));
        return paths.isEmpty()
                ? Optional.empty()
                : Optional.of(verb + " " + named + (unnamed > 0 ? " and " + unnamed + " more" : ""));
    }
}
