package io.quorate.store;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/** The local disk behind Hadoop's interface, without the one operation that a store must not rely on. */
public final class NoRenameFileSystem extends RawLocalFileSystem {
    static Store storeAt(java.nio.file.Path folder) throws IOException {
        return Store.open(
                "norename://" + folder, Map.of("fs.norename.impl", NoRenameFileSystem.class.getName()), Fixtures.KEY);
    }

    @Override
    public URI getUri() {
        return URI.create("norename:///");
    }

    /** As HDFS does. */
    @Override
    public File pathToFile(Path path) {
        File file = super.pathToFile(path);
        checkArgument(!file.getPath().contains(":"), "%s is not a valid name", path);
        return file;
    }

    @Override
    public boolean rename(Path from, Path to) {
        throw new UnsupportedOperationException("no rename");
    }
}
