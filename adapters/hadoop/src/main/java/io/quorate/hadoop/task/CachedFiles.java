package io.quorate.hadoop.task;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.mapreduce.MRJobConfig;

/** Links the files of the distributed cache into one task's working folder, and lists them in its configuration. */
final class CachedFiles {
    private CachedFiles() {}

    static void link(HadoopTask task, Path root) throws IOException {
        List<Description.CachedFile> files = task.setup.description.cached();
        Map<String, Path> links = new HashMap<>();
        List<String> uris = new ArrayList<>();
        List<String> paths = new ArrayList<>();
        for (Description.CachedFile file : files) {
            Path shipped = task.context
                    .pathOfFile(Description.nameOfCached(uris.size()))
                    .toAbsolutePath();
            Path own = root.resolve("cached-" + uris.size())
                    .resolve(file.shownPath().replaceFirst("^/", ""));
            String name = own.getFileName().toString();
            Files.createDirectories(own.getParent());
            task.files.allowReading(Files.createSymbolicLink(own, shipped));
            task.files.redirect(Path.of(file.shownPath()), own);
            // A file also opens by its own name, unless that is the name of another's link.
            links.put(file.link(), shipped);
            links.putIfAbsent(name, shipped);
            uris.add(uri(own, file.link().equals(name) ? null : file.link()));
            paths.add(own.toString());
        }
        for (Map.Entry<String, Path> link : links.entrySet()) {
            task.files.allowReading(
                    Files.createSymbolicLink(task.files.workingFolder.resolve(link.getKey()), link.getValue()));
        }
        if (!files.isEmpty()) {
            task.configuration.set(MRJobConfig.CACHE_FILES, String.join(",", uris));
            task.configuration.set(MRJobConfig.CACHE_LOCALFILES, String.join(",", paths));
        }
    }

    private static String uri(Path file, String fragment) {
        try {
            return new URI("file", null, file.toString(), fragment).toString();
        } catch (URISyntaxException e) {
            throw new IllegalStateException("an absolute path is always a URI", e);
        }
    }
}
