package io.quorate.api;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;

/** What a task needs beyond a {@link Context} when it drives itself, or a process. */
public interface AdapterContext extends Context {
    /** The number of the split or of the partition, from 0. */
    int index();

    /** The number of partitions that this task reads one of, or, in a map, emits to. */
    int partitions();

    /** Shows that the task is not hanging, and throws if it is no longer wanted. Cheap enough for every record. */
    void progress();

    /** Should the task hang, this text is shown to the submitter. It is asked for on another thread. */
    void explainHangWith(Supplier<String> explanation);

    /** A folder of this attempt's own, at first empty, and deleted afterwards. Never emit its path. */
    Path folder();

    /** Throw what this returns when the machine fails, as with a full disk: the task is tried again without a vote. */
    RuntimeException machineTrouble(IOException cause);
}
