package io.quorate.engine.spark;

import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.task.ScratchDisk;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The folders in which Spark writes this executor's shuffle files, one on each disk. Spark makes each only once, so
 * after a cleaner of temporary files had removed one, every task would fail for as long as the executor lived.
 */
record ShuffleFolders(List<Path> folders) {
    /** @param own this executor's block manager's folders; if they are not known, all on these disks are taken */
    static ShuffleFolders of(List<Path> own, List<Path> disks) {
        List<Path> found = disks.stream()
                .map(disk -> disk.toFile().listFiles((parent, name) -> name.startsWith("blockmgr-")))
                .filter(Objects::nonNull)
                .flatMap(Arrays::stream)
                .map(File::toPath)
                .toList();
        return new ShuffleFolders((own.isEmpty() ? found : own)
                .stream()
                        .map(folder -> folder.resolve(ExecutorFolders.SHUFFLE_FOLDER))
                        .toList());
    }

    /** A folder that cannot be made fails the task that needs it, and then the probe. */
    void restore() {
        folders.forEach(folder -> folder.toFile().mkdirs());
    }

    /** Empty if every one of them can be written. */
    Optional<ProbeResult> probe() {
        for (Path folder : folders) {
            ScratchDisk disk = new ScratchDisk(folder);
            try {
                disk.check();
            } catch (IOException e) {
                return Optional.of(disk.unwritable(e));
            }
        }
        return Optional.empty();
    }
}
