package io.quorate.store;

import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;

/**
 * Finds objects whose keys are no paths, such as {@code bank//report.csv}. Hadoop can neither open them nor reach them
 * folder by folder. Only its flat listing shows them, under a tidied path.
 */
record UnreachableObjects(FileSystem fileSystem, Path folder) {
    /** An object that was deleted a moment ago looks the same once, so it must show in two listings in a row. */
    private static final int MOST_LISTINGS = 4;

    /** @param reached the paths of the files that were found folder by folder, relative to the folder */
    void refuse(Set<String> reached) throws IOException {
        Optional<String> former = Optional.empty();
        for (int listing = 0; listing < MOST_LISTINGS; listing++) {
            Optional<String> suspect = findFirst(reached);
            if (suspect.isEmpty()) {
                return;
            }
            if (suspect.equals(former)) {
                throw new IllegalArgumentException("an object that is listed as " + suspect.get()
                        + " cannot be read, since its key has an empty name, '.' or '..' in it; give it a plain key");
            }
            former = suspect;
        }
        throw new IOException(folder + " keeps changing");
    }

    private Optional<String> findFirst(Set<String> reached) throws IOException {
        String prefix = folder.toUri().getPath() + "/";
        Set<String> unseen = new HashSet<>(reached);
        RemoteIterator<LocatedFileStatus> objects = fileSystem.listFiles(folder, true);
        while (objects.hasNext()) {
            Path object = objects.next().getPath();
            String path = object.toUri().getPath();
            if (!path.startsWith(prefix)) {
                return Optional.of(path);
            }
            String name = path.substring(prefix.length());
            // A second object under one path, or one that has not just arrived.
            if (reached.contains(name) ? !unseen.remove(name) : !fileSystem.exists(object)) {
                return Optional.of(path);
            }
        }
        return Optional.empty();
    }
}
