package io.quorate.hadoop.task;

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
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapreduce.MRJobConfig;

/** Tells a task's file systems which files of its {@link Container} are cached ones, and which are the task's own. */
final class TaskFolders {
    private final Container container;
    private final Path cache;

    /** The copy of each cached file, and when it was last changed. */
    private final Map<Path, FileTime> localised = new LinkedHashMap<>();

    /** By each path that the driver's file system would find them by. */
    private final Map<Path, Path> cached = new HashMap<>();

    TaskFolders(Container container) {
        this.container = container;
        this.cache = container.cache();
    }

    /** Notes where the cached files are, and says so in the configuration. */
    void announceCachedFiles(List<Description.CachedFile> files, Places places, Configuration configuration)
            throws IOException {
        List<String> uris = new ArrayList<>();
        Map<Path, Path> byLink = new HashMap<>();
        for (Description.CachedFile file : files) {
            Path whole = places.of(file.shown());
            Path local = container.cachedFile(localised.size(), whole);
            localised.put(local, Files.getLastModifiedTime(local));
            cached.put(whole, local);
            byLink.put(places.workingFolder().resolve(file.link()), local);
            uris.add(uri(local, whole.endsWith(file.link()) ? null : file.link()));
        }
        byLink.forEach(cached::putIfAbsent);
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
        return path.startsWith(container.working()) || path.startsWith(container.local());
    }

    boolean isInContainer(Path path) {
        return path.startsWith(container.root());
    }
}
