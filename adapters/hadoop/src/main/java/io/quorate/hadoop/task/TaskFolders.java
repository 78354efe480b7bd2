package io.quorate.hadoop.task;

import io.quorate.api.AdapterContext;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.mapreduce.MRJobConfig;

/**
 * The local disk as YARN prepares it for a container: a working directory with links to read-only copies of the cached
 * files, and a temporary folder. They are the JVM's own, since a child JVM runs one task at a time.
 */
final class TaskFolders {
    static final Path WORKING = Path.of("").toAbsolutePath();

    private static final Path TEMPORARY = Path.of(System.getProperty("java.io.tmpdir"));

    /** It lasts as long as the JVM, which serves one job. */
    private static final Path CACHE = WORKING.resolveSibling("cached");

    private final List<Path> before;
    private final List<Path> copies = new ArrayList<>();

    /** By each path that the driver's file system would find them by. */
    private final Map<Path, Path> cached = new HashMap<>();

    TaskFolders() throws IOException {
        // What appears in these folders is deleted, so they must be nobody else's.
        if (!WORKING.endsWith("work") || !Files.isSameFile(WORKING.resolveSibling("tmp"), TEMPORARY)) {
            throw new IOException("a Hadoop task needs a child JVM, and this one runs in " + WORKING);
        }
        before = entries();
    }

    void linkCachedFiles(
            List<Description.CachedFile> files, Places places, AdapterContext context, Configuration configuration)
            throws IOException {
        Map<Path, Path> links = new HashMap<>();
        List<String> uris = new ArrayList<>();
        for (Description.CachedFile file : files) {
            String shipped = Description.nameOfCached(copies.size());
            Path whole = places.of(file.shown());
            Path copy = Path.of(CACHE.resolve(shipped).toString(), whole.toString());
            if (!Files.exists(copy)) {
                Files.createDirectories(copy.getParent());
                Path draft = Files.copy(
                        context.pathOfFile(shipped), CACHE.resolve("draft"), StandardCopyOption.REPLACE_EXISTING);
                draft.toFile().setReadOnly();
                Files.move(draft, copy);
            }
            copies.add(copy);
            cached.put(whole, copy);
            // A file also opens by its own name and by a relative path as typed, unless that is another's link.
            links.put(Path.of(file.link()), copy);
            links.putIfAbsent(whole.getFileName(), copy);
            if (file.shown().folder().equals(Description.WORKING_FOLDER)
                    && WORKING.resolve(file.shown().path()).normalize().startsWith(WORKING)) {
                links.putIfAbsent(Path.of(file.shown().path()), copy);
            }
            uris.add(uri(copy, whole.endsWith(file.link()) ? null : file.link()));
        }
        for (Map.Entry<Path, Path> link : links.entrySet()) {
            Path name = link.getKey();
            if (name.getNameCount() == 1 || !links.containsKey(name.getName(0))) {
                Files.createDirectories(WORKING.resolve(name).getParent());
                Files.createSymbolicLink(WORKING.resolve(name), link.getValue());
                cached.putIfAbsent(places.workingFolder().resolve(name), link.getValue());
            }
        }
        if (!files.isEmpty()) {
            configuration.set(MRJobConfig.CACHE_FILES, String.join(",", uris));
            configuration.setStrings(
                    MRJobConfig.CACHE_LOCALFILES,
                    copies.stream().map(Path::toString).toArray(String[]::new));
        }
    }

    private static String uri(Path file, String fragment) {
        try {
            return new URI("file", null, file.toString(), fragment).toString();
        } catch (URISyntaxException e) {
            throw new IllegalStateException("an absolute path is always a URI", e);
        }
    }

    /** The copy of the cached file that has this path here or at the submitter. */
    Optional<Path> cachedAt(Path path) {
        return copies.contains(path) ? Optional.of(path) : Optional.ofNullable(cached.get(path));
    }

    /** On a cluster such a path leads to the submitter's folder, which may hold more than the cached file. */
    boolean isBesideCached(Path path) {
        return path.startsWith(CACHE) && !copies.contains(path);
    }

    static boolean isOwn(Path path) {
        return path.startsWith(WORKING) || path.startsWith(TEMPORARY);
    }

    /** Deletes what has been added, since one split may hold several maps. */
    void clear() throws IOException {
        for (Path entry : entries()) {
            if (!before.contains(entry) && !FileUtil.fullyDelete(entry.toFile(), true)) {
                throw new IOException("cannot delete " + entry);
            }
        }
    }

    private static List<Path> entries() throws IOException {
        try (Stream<Path> working = Files.list(WORKING);
                Stream<Path> temporary = Files.list(TEMPORARY)) {
            return Stream.concat(working, temporary).toList();
        }
    }
}
