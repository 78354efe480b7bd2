package io.quorate.hadoop.task;

import java.util.List;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.lib.input.CombineFileSplit;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;

/** The files of a split that an input format has made. The driver and a task know them by different paths. */
public final class SplitPaths {
    private SplitPaths() {}

    /** Empty for a kind of split whose files are not known. */
    public static List<Path> of(InputSplit split) {
        if (split instanceof CombineFileSplit combined) {
            return List.of(combined.getPaths());
        }
        return split instanceof FileSplit single ? List.of(single.getPath()) : List.of();
    }

    public static void replace(InputSplit split, List<Path> paths) {
        if (split instanceof CombineFileSplit) {
            HadoopInternals.write(CombineFileSplit.class, "paths", split, paths.toArray(Path[]::new));
        } else {
            HadoopInternals.write(FileSplit.class, "file", split, paths.get(0));
        }
    }
}
