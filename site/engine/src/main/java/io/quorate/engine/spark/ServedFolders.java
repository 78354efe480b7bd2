package io.quorate.engine.spark;

import io.quorate.engine.model.DriverStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * The folders of this machine's earlier executors, which a shuffle service goes on serving. Spark has the service delete
 * only the files that it still knows of. So the folders are deleted once every job that could read them has been closed.
 */
final class ServedFolders {
    private List<Path> orphans;

    /** The first orders after the folders were found. Only the jobs that were open then can have files in them. */
    private Optional<DriverStatus> first = Optional.empty();

    ServedFolders(List<Path> orphans) {
        this.orphans = orphans;
    }

    void deleteIfUnused(DriverStatus latest, Executor background) {
        first = first.or(() -> Optional.of(latest));
        if (first.get().openSerials().stream().allMatch(latest::isClosed)) {
            orphans.forEach(folder -> background.execute(() -> ExecutorFolders.delete(folder)));
            orphans = List.of();
        }
    }
}
