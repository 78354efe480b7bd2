package io.quorate.api;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/** What a task needs beyond a {@link Context} when it drives itself, or a process. */
public interface AdapterContext extends Context {
    /** The parameter of any job that says how many MiB one of its tasks may hold in files. */
    String SCRATCH_MIB = "quorate.task.scratch.mib";

    /** The parameter by which a job declares, with {@code true}, that a task holds as much native memory as its largest heap. */
    String NATIVE_MEMORY = "quorate.task.native.memory";

    /** A file of the input, by its {@linkplain RawSplit#path path} and its length as stored. */
    record InputFile(String path, long lengthBytes) {}

    /** The number of the partition, or of the split among all of the dataset's, those of hidden files included. From 0. */
    int index();

    /** In a map: all of the dataset's files in their order, {@link HiddenFiles} included. */
    List<InputFile> inputFiles();

    /** In a map: whether {@link RawSplit#decoded} decodes the file at this place in {@link #inputFiles}. It reads the file's start. */
    boolean isCompressed(int file);

    /** In a map: all of the file at this place in {@link #inputFiles}, as it is stored. */
    RawSplit inputFile(int file);

    /** In a map: the length of every split but a file's last. */
    long splitBytes();

    /** The number of partitions that this task reads one of, or, in a map, emits to. */
    int partitions();

    /** Shows that the task is not hanging, and throws if it is no longer wanted. Cheap enough for every record. */
    void progress();

    /** Should the task hang, this text is shown to the submitter. It is asked for on another thread. */
    void explainHangWith(Supplier<String> explanation);

    /**
     * A folder of this attempt's own, at first empty, and deleted afterwards. Never emit its path. At a site no write to it is
     * refused, and a task fails if it holds more than {@link #SCRATCH_MIB}.
     */
    Path folder();

    /** The same on the machine's disk, without that size. Pass every error that it gives to {@link #machineTrouble}. */
    Path spillFolder();

    /** Throw what this returns when the machine fails, as with a full disk: the task is tried again without a vote. */
    RuntimeException machineTrouble(IOException cause);
}
