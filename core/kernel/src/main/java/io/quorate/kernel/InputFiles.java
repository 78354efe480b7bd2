package io.quorate.kernel;

import io.quorate.kernel.input.DatasetFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The job's input files, in the manifest's order. One task uses it at a time. */
public interface InputFiles {
    /** The 64 KiB that start at a multiple of that, or the rest of the file. */
    record Chunk(int file, long positionBytes) {}

    int files();

    long lengthBytes(int file);

    /** The size at which the job cuts these files into splits. */
    long splitBytes();

    /** Inside the dataset, after its name and a slash if the job has several. */
    String path(int file);

    String datasetName(int file);

    String pathInDataset(int file);

    /**
     * Reads exactly these bytes, which lie within the file, checked against the manifest. The kernel
     * asks for whole chunks of 64 KiB, but for a file's last. What this throws comes out of the task
     * as the same object.
     */
    void read(int file, long positionBytes, byte[] target, int offset, int length) throws IOException;

    /** Reads scattered chunks side by side, where that is faster. It may leave any out, and does those that fail. */
    Map<Chunk, byte[]> readTogether(List<Chunk> chunks) throws IOException;

    /** Leads to the other processes that sample this dataset for the same job. */
    SampleExchange samples();

    default DatasetFile file(int file) {
        return new DatasetFile(
                path(file),
                lengthBytes(file),
                (position, target, offset, length) -> read(file, position, target, offset, length));
    }
}
