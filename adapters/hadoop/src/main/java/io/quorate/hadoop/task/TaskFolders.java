package io.quorate.hadoop.task;

import io.quorate.api.AdapterContext;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.mapreduce.MRJobConfig;

/**
 * The local disk as YARN prepares it for a container: a working directory with links to the cached
 * files, and a temporary folder. They are the JVM's own, since a child JVM runs one task at a time.
 */
final class TaskFolders {
    static final Path WORKING = Path.of("").toAbsolutePath();

    private static final Path TEMPORARY = Path.of(System.getProperty("java.io.tmpdir"));

    private final Path cache;
    private final List<Path> before;

    /** A link to each cached file, which ends in its path at the submitter, and when the file was last changed. */
    private final Map<Path, FileTime> localised = new LinkedHashMap<>();

    /** By each path that the driver's file system would find them by. */
    private final Map<Path, Path> cached = new HashMap<>();

    /** @param cache a new folder of the task's own */
    TaskFolders(Path cache) throws IOException {
        this.cache = cache;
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
            String shipped = Description.nameOfCached(localised.size());
            Path whole = places.of(file.shown());
            Path local = Path.of(cache.resolve(shipped).toString(), whole.toString());
            Files.createDirectories(local.getParent());
            Files.createSymbolicLink(local, context.pathOfFile(shipped).toAbsolutePath());
            localised.put(local, Files.getLastModifiedTime(local));
            cached.put(whole, local);
            // A file also opens by its own name and by a relative path as typed, unless that is another's link.
            links.put(Path.of(file.link()), local);
            links.putIfAbsent(whole.getFileName(), local);
            if (file.shown().folder().equals(Description.WORKING_FOLDER)
                    && WORKING.resolve(file.shown().path()).normalize().startsWith(WORKING)) {
                links.putIfAbsent(Path.of(file.shown().path()), local);
            }
            uris.add(uri(local, whole.endsWith(file.link()) ? null : file.link()));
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
                    localised.keySet().stream().map(Path::toString).toArray(String[]::new));
        }
    }

    private static String uri(Path file, String fragment) {
        try {
            return new URI("file", null, file.toString(), fragment).toString();
        } catch (URISyntaxException e) {
            throw new IllegalStateException("an absolute path is always a URI", e);
        }
    }

    /** The cached file that has this path here or at the submitter. */
    Optional<Path> cachedAt(Path path) {
        return localised.containsKey(path) ? Optional.of(path) : Optional.ofNullable(cached.get(path));
    }

    /** On a cluster such a path leads to the submitter's folder, which may hold more than the cached file. */
    void refuseBesideCached(Path path) {
        if (path.startsWith(cache) && !localised.containsKey(path)) {
            throw HadoopTask.current()
                    .refuseUse(cache.relativize(path).toString().replaceFirst("^[^/]*/?", "/"));
        }
    }

    boolean hasChangedCachedFile() throws IOException {
        for (Map.Entry<Path, FileTime> file : localised.entrySet()) {
            if (!Files.getLastModifiedTime(file.getKey()).equals(file.getValue())) {
                return true;
            }
        }
        return false;
    }

    boolean isOwn(Path path) {
        return (path.startsWith(WORKING) || path.startsWith(TEMPORARY)) && !path.startsWith(cache);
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
