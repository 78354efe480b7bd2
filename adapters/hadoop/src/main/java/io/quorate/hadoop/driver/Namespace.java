package io.quorate.hadoop.driver;

import io.quorate.hadoop.task.QuorateFileSystem;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;

/**
 * Says where {@code quorate:/NAME/...} leads, since a driver's local paths are spelt so too once they are qualified. It
 * leads into the dataset NAME if there is one, unless the driver has reached the path without a scheme. Thread-safe.
 */
final class Namespace {
    private final Predicate<String> isDataset;
    private final Set<Path> local = ConcurrentHashMap.newKeySet();

    Namespace(Predicate<String> isDataset) {
        this.isDataset = isDataset;
        addLocal(new Path(ShownPaths.HERE.toUri()));
    }

    static boolean hasScheme(Path path) {
        return QuorateFileSystem.SCHEME.equals(path.toUri().getScheme());
    }

    /** Whether it is {@code quorate:/NAME} and no more. */
    static boolean mayNameADataset(Path path) {
        return hasScheme(path) && path.depth() <= 1;
    }

    /** Notes that the driver has named this path without a scheme. A pattern stands for the folder that it searches. */
    void addLocal(Path qualified) {
        String plain = qualified.toUri().getPath().replaceFirst("[^/]*[*?\\[{].*", "");
        Path path = new Path(QuorateFileSystem.SCHEME, null, plain);
        if (!isNamedLocally(path)) {
            local.add(path);
        }
    }

    boolean isNamedLocally(Path qualified) {
        return Stream.iterate(qualified, path -> !path.isRoot(), Path::getParent)
                .anyMatch(local::contains);
    }

    boolean isInDataset(Path qualified) {
        return hasScheme(qualified)
                && !qualified.isRoot()
                && !isNamedLocally(qualified)
                && isDataset.test(DatasetFileSystem.Place.of(qualified).dataset());
    }
}
