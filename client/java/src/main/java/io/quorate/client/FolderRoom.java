package io.quorate.client;

import com.google.common.collect.Iterables;
import io.quorate.api.FolderNames;
import io.quorate.api.Plan;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Specification;
import java.util.List;

/**
 * A job that judges files and writes to folders may give each file a folder, as the statements do. A task has room for only so
 * many, so the last round's partitions must follow the number of files, and not only their size.
 */
final class FolderRoom {
    /** For what a folder's name has before the file's path. */
    private static final int PREFIX_BYTES = 16;

    /** The files get half of a task's room. The rest is for other folders, and for an uneven hash. */
    private static final int SLACK = 2;

    private FolderRoom() {}

    /** The same layout, unless it needs more partitions. */
    static Specification widened(Specification layout, Plan plan, Manifest files) {
        if (!plan.hasFolders()
                || !plan.judgesFiles()
                || plan.rounds().stream()
                        .anyMatch(round -> round.fixedPartitions().isPresent())) {
            return layout;
        }
        long nameBytes = files.getFilesList().stream()
                .mapToLong(file -> Math.min(
                        FolderNames.MAX_BYTES,
                        PREFIX_BYTES + file.getPathBytes().size()))
                .sum();
        long parts = 1
                + Math.max(
                        SLACK * (long) files.getFilesCount() / FolderNames.MAX_PER_TASK,
                        SLACK * nameBytes / FolderNames.MAX_BYTES_PER_TASK);
        int most = Limits.MAX_PARTS_IN_FOLDERS / Math.max(1, layout.getStripes());
        List<Integer> partitions = layout.getPartitionsList();
        while (Iterables.getLast(partitions) < parts && partitions.get(0) < most) {
            partitions = plan.partitions(partitions.get(0) + 1);
        }
        return layout.toBuilder().clearPartitions().addAllPartitions(partitions).build();
    }
}
