package io.quorate.lab.data;

import io.quorate.lab.site.HdfsCluster;
import io.quorate.lab.site.SiteSetup;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A site's store, reached behind its back, as a bank's delivery or a failing disk reaches it. Thread-safe. */
interface SiteStore extends Closeable {

    static SiteStore of(SiteSetup site) throws IOException {
        return site.usesHdfs()
                ? new HdfsStore(new HdfsCluster(site))
                : new FileStore(site.folder().store(), site.folder().root().resolve("incoming"));
    }

    /** Replaces whatever has the path, at once. The store may keep a hard link, so the source must never change. */
    void put(Path source, String path) throws IOException;

    /** Copies a file out, to a place where there is none. */
    void get(String path, Path copy) throws IOException;

    /** The paths in the store of all files under the folder, sorted. */
    List<String> list(String folder) throws IOException;

    long length(String path) throws IOException;

    /** A file or a folder. */
    void delete(String path) throws IOException;
}
