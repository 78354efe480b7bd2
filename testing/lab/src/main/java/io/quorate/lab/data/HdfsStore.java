package io.quorate.lab.data;

import io.quorate.lab.site.HdfsCluster;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/** The store of a site that runs HDFS. */
final class HdfsStore implements SiteStore {
    private final DistributedFileSystem hdfs;
    private final URI root;

    HdfsStore(HdfsCluster cluster) throws IOException {
        this.hdfs = (DistributedFileSystem) cluster.connect();
        this.root = cluster.storeUri();
    }

    @Override
    public void put(java.nio.file.Path source, String path) throws IOException {
        Path draft = new Path("/incoming/" + UUID.randomUUID());
        try (OutputStream out = hdfs.create(draft)) {
            Files.copy(source, out);
        }
        hdfs.mkdirs(resolve(path).getParent());
        hdfs.rename(draft, resolve(path), Options.Rename.OVERWRITE);
    }

    @Override
    public void get(String path, java.nio.file.Path copy) throws IOException {
        try (InputStream in = hdfs.open(resolve(path))) {
            Files.copy(in, copy);
        }
    }

    @Override
    public List<String> list(String folder) throws IOException {
        List<String> paths = new ArrayList<>();
        try {
            RemoteIterator<LocatedFileStatus> files = hdfs.listFiles(resolve(folder), true);
            while (files.hasNext()) {
                paths.add(files.next()
                        .getPath()
                        .toUri()
                        .getPath()
                        .substring(root.getPath().length() + 1));
            }
        } catch (FileNotFoundException noFolder) {
            return List.of();
        }
        Collections.sort(paths);
        return paths;
    }

    @Override
    public long length(String path) throws IOException {
        return hdfs.getFileStatus(resolve(path)).getLen();
    }

    @Override
    public void delete(String path) throws IOException {
        hdfs.delete(resolve(path), true);
    }

    @Override
    public void close() throws IOException {
        hdfs.close();
    }

    private Path resolve(String path) {
        return new Path(root.getScheme(), root.getAuthority(), root.getPath() + "/" + path);
    }
}
