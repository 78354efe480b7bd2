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

    /** @param piece its place among the split's files */
    static long offsetOf(InputSplit split, int piece) {
        return split instanceof CombineFileSplit combined ? combined.getOffset(piece) : ((FileSplit) split).getStart();
    }

    /** Gives a piece another stretch of its file. */
    static void move(InputSplit split, int piece, long offsetBytes, long lengthBytes) {
        if (split instanceof CombineFileSplit combined) {
            HadoopInternals.write(
                    CombineFileSplit.class,
                    "totLength",
                    split,
                    combined.getLength() - combined.getLength(piece) + lengthBytes);
            combined.getStartOffsets()[piece] = offsetBytes;
            combined.getLengths()[piece] = lengthBytes;
        } else {
            HadoopInternals.write(FileSplit.class, "start", split, offsetBytes);
            HadoopInternals.write(FileSplit.class, "length", split, lengthBytes);
        }
    }
}
