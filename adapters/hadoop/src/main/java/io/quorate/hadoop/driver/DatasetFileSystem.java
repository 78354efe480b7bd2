package io.quorate.hadoop.driver;

import io.quorate.hadoop.task.ReadOnlyFileSystem;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.NavigableMap;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/** Lets a driver list {@code quorate:/DATASET/...}. The bytes stay at the sites. */
public final class DatasetFileSystem extends ReadOnlyFileSystem {
    /** A dataset's name, and a path in it, which may be empty. */
    record Place(String dataset, String path) {
        static Place of(Path path) {
            String[] names = path.toUri().getPath().substring(1).split("/", 2);
            return new Place(names[0], names.length > 1 ? names[1] : "");
        }

        String folderPrefix() {
            return path.isEmpty() ? "" : path + "/";
        }
    }

    @Override
    public FileStatus getFileStatus(Path path) throws FileNotFoundException {
        Place place = Place.of(makeQualified(path));
        if (!place.dataset().isEmpty()) {
            NavigableMap<String, Long> files = files(place);
            if (files.containsKey(place.path())) {
                return fileStatus(path, files.get(place.path()));
            }
            String next = files.ceilingKey(place.folderPrefix());
            if (next == null || !next.startsWith(place.folderPrefix())) {
                throw new FileNotFoundException("dataset " + place.dataset() + " has no " + place.path());
            }
        }
        return new FileStatus(0, true, 1, 0, 0, makeQualified(path));
    }

    @Override
    public FileStatus[] listStatus(Path path) throws IOException {
        FileStatus own = getFileStatus(path);
        if (own.isFile()) {
            return new FileStatus[] {own};
        }
        Place place = Place.of(own.getPath());
        String prefix = place.folderPrefix();
        String[] names = files(place).tailMap(prefix).keySet().stream()
                .takeWhile(file -> file.startsWith(prefix))
                .map(file -> file.substring(prefix.length()).split("/", 2)[0])
                .distinct()
                .toArray(String[]::new);
        FileStatus[] children = new FileStatus[names.length];
        for (int index = 0; index < names.length; index++) {
            children[index] =
                    getFileStatus(new Path(SCHEME, null, "/" + place.dataset() + "/" + prefix + names[index]));
        }
        return children;
    }

    @Override
    public FSDataInputStream open(Path path, int bufferSize) throws IOException {
        throw Session.current().refuse("reading " + path + " in the driver");
    }

    private static NavigableMap<String, Long> files(Place place) throws FileNotFoundException {
        return Session.current()
                .filesOf(place.dataset())
                .orElseThrow(() -> new FileNotFoundException("there is no dataset " + place.dataset()));
    }
}
