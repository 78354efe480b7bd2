package io.quorate.client;

import com.google.common.collect.Iterables;
import com.google.common.net.PercentEscaper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The files that belong under a folder, and the folders between. */
final class FileTree {
    private final Path top;
    private final Set<Path> files;
    private final SortedSet<Path> innerFolders = new TreeSet<>();

    FileTree(Path top, Collection<Path> files) {
        this.top = top;
        this.files = Set.copyOf(files);
        for (Path file : files) {
            for (Path inner = top.relativize(file).getParent(); inner != null; inner = inner.getParent()) {
                if (this.files.contains(top.resolve(inner))) {
                    throw QuorateException.refused(
                            "the job has named a folder like one of its files, " + Untrusted.line(inner.toString())
                                    + ", so no disk can hold both; give the folder another name");
                }
                innerFolders.add(top.resolve(inner));
            }
        }
    }

    /**
     * The place of a result's file or folder. A JVM in the C locale cannot spell a name outside ASCII, but takes its bytes
     * from a URI, so the name is then written in UTF-8, as the {@code quorate} command writes it.
     */
    static Path resolve(Path top, String path) {
        try {
            return top.resolve(path);
        } catch (InvalidPathException notInThisLocale) {
            Path fromRoot = Path.of(URI.create("file:///" + new PercentEscaper("/", false).escape(path)));
            return top.resolve(fromRoot.subpath(0, fromRoot.getNameCount()));
        }
    }

    SortedSet<Path> innerFolders() {
        return innerFolders;
    }

    /** All that is there and does not belong, in order. What such a folder holds is not listed. */
    List<Path> strangers() throws IOException {
        List<Path> strangers = new ArrayList<>();
        for (Path folder : Iterables.concat(List.of(top), innerFolders)) {
            if (Files.exists(folder)) {
                try (Stream<Path> entries = Files.list(folder)) {
                    entries.filter(entry -> !files.contains(entry) && !innerFolders.contains(entry))
                            .sorted()
                            .forEach(strangers::add);
                }
            }
        }
        return strangers;
    }
}
