package io.quorate.engine.spark;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file that Spark has written for a shuffle, as its name describes it.
 *
 * @param attempt Spark's ID of the task attempt that wrote it
 * @param isDraft whether it still has the temporary name under which it is written
 */
record ShuffleFile(Path path, int shuffle, long attempt, boolean isDraft) {
    private static final Pattern NAME = Pattern.compile("shuffle_(\\d{1,9})_(\\d{1,18})_0\\.(?:data|index)(\\..+)?");

    /** Those of the executor that has this folder. There are none if the folder is gone. */
    static List<ShuffleFile> in(Path executorFolder) {
        List<ShuffleFile> found = new ArrayList<>();
        File[] files =
                executorFolder.resolve(ExecutorFolders.SHUFFLE_FOLDER).toFile().listFiles();
        for (File file : Objects.requireNonNullElse(files, new File[0])) {
            Matcher name = NAME.matcher(file.getName());
            if (name.matches()) {
                found.add(new ShuffleFile(
                        file.toPath(),
                        Integer.parseInt(name.group(1)),
                        Long.parseLong(name.group(2)),
                        name.group(3) != null));
            }
        }
        return found;
    }

    void delete() throws IOException {
        if (isDraft) {
            // Spark leaves the draft of a failed task open, and a deleted file keeps its space for as long as it is
            // open.
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                file.setLength(0);
            }
        }
        Files.deleteIfExists(path);
    }
}
