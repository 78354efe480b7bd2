package io.quorate.client;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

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

    SortedSet<Path> innerFolders() {
        return innerFolders;
    }

    /** All that is there and does not belong, in order. What such a folder holds is not listed. */
    List<Path> strangers() throws IOException {
        List<Path> strangers = new ArrayList<>();
        for (Path folder : Iterables.concat(List.of(top), innerFolders)) {
            if (Files.exists(folder)) {
                ResultFolder.names(folder).stream()
                        .map(folder::resolve)
                        .filter(entry -> !files.contains(entry) && !innerFolders.contains(entry))
                        .forEach(strangers::add);
            }
        }
        return strangers;
    }
}
