package io.quorate.api;

/**
 * A stretch of one of the dataset's files. The splits of a file follow each other without a gap, and know nothing of
 * records, so a mapper may read any of the file's bytes. One thread at a time may use it.
 */
public interface RawSplit {
    /** The file's path inside the dataset, with slashes. */
    String path();

    long fileLengthBytes();

    long offsetBytes();

    long lengthBytes();

    /**
     * Reads checked bytes of the file. If the machine cannot, the task is tried again and the job does not fail.
     *
     * @return how many were read, which is at least one if one was asked for; or -1 at the end of the file
     */
    int read(long positionBytes, byte[] target, int offset, int length);
}
