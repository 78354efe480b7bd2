package io.quorate.hadoop.task;

import io.quorate.api.AdapterContext;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapreduce.MRJobConfig;

/** One task's links to the distributed cache, in what stands for its working directory. */
public final class CachedFiles {
    private final Map<String, Path> byName = new HashMap<>();

    CachedFiles(List<Description.CachedFile> files, AdapterContext context, Path folder, Configuration configuration) {
        List<String> uris = new ArrayList<>();
        List<String> paths = new ArrayList<>();
        try {
            for (Description.CachedFile file : files) {
                Path shipped = context.pathOfFile(Description.nameOfCached(uris.size()))
                        .toAbsolutePath();
                Path own = folder.resolve(".cached-" + uris.size()).resolve(file.shownPath());
                String name = own.getFileName().toString();
                Files.createDirectories(own.getParent());
                Files.createSymbolicLink(own, shipped);
                Path link = folder.resolve(file.link());
                // A file that was added twice is listed twice, and has one link.
                if (!Files.isSymbolicLink(link)) {
                    byName.put(file.link(), Files.createSymbolicLink(link, shipped));
                }
                byName.putIfAbsent(name, own);
                uris.add(new URI("file", null, own.toString(), file.link().equals(name) ? null : file.link())
                        .toString());
                paths.add(own.toString());
            }
        } catch (IOException e) {
            throw context.machineTrouble(e);
        } catch (URISyntaxException e) {
            throw new IllegalStateException("an absolute path is always a URI", e);
        }
        if (!files.isEmpty()) {
            configuration.set(MRJobConfig.CACHE_FILES, String.join(",", uris));
            configuration.set(MRJobConfig.CACHE_LOCALFILES, String.join(",", paths));
        }
    }

    /** The user's classes call this. It returns where the cached file of this name is, or any other name as it is. */
    public static String locate(String name) {
        if (name == null) {
            return null;
        }
        Path cached = HadoopTask.current().cachedFiles.byName.get(name.startsWith("./") ? name.substring(2) : name);
        return cached == null ? name : cached.toString();
    }
}
