package io.quorate.sandbox.keeper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Absolute paths with a character for each byte. A task may use names that {@link Path} cannot spell. */
final class Paths {
    private Paths() {}

    static Set<String> of(Collection<Path> paths) {
        Set<String> all = new HashSet<>();
        paths.forEach(path -> all.add(of(path)));
        return all;
    }

    static String of(Path path) {
        return new String(path.toString().getBytes(UTF_8), ISO_8859_1);
    }

    static String parentOf(String path) {
        return path.lastIndexOf('/') > 0 ? path.substring(0, path.lastIndexOf('/')) : "/";
    }

    static String join(String folder, String name) {
        return folder.endsWith("/") ? folder + name : folder + "/" + name;
    }

    /** Or is that folder itself. */
    static boolean liesIn(String path, String folder) {
        return (path + "/").startsWith(folder + "/");
    }

    /** The path or the nearest folder above it that passes the test, or else the root. */
    static String nearest(String path, Predicate<String> test) {
        String place = path;
        while (!place.equals("/") && !test.test(place)) {
            place = parentOf(place);
        }
        return place;
    }
}
