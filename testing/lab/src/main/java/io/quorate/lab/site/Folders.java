package io.quorate.lab.site;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Whole folders at a time. */
public final class Folders {
    private Folders() {}

    public static void delete(Path folder) throws IOException {
        if (Files.exists(folder, LinkOption.NOFOLLOW_LINKS)) {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Every file at any depth, relative to the folder, in order of path. */
    public static List<Path> filesIn(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (Stream<Path> all = Files.walk(folder)) {
            return all.filter(Files::isRegularFile)
                    .map(folder::relativize)
                    .sorted()
                    .toList();
        }
    }

    /** Files that have several names are delivered input, which nobody changes in place; those are only linked. */
    static void copy(Path from, Path to) throws IOException {
        Files.createDirectories(to);
        if (!Files.isDirectory(from)) {
            return;
        }
        List<Path> entries;
        try (Stream<Path> all = Files.walk(from)) {
            entries = all.toList();
        }
        for (Path source : entries) {
            Path copy = to.resolve(from.relativize(source));
            if (Files.isDirectory(source)) {
                Files.createDirectories(copy);
            } else if ((int) Files.getAttribute(source, "unix:nlink") > 1) {
                Files.createLink(copy, source);
            } else {
                Files.copy(source, copy);
            }
        }
    }
}
