package io.quorate.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.FolderNames;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Gathers what a task writes to its folders in any order, and passes it on in long runs of one folder each, so that a site
 * can read one folder's file without reading the others. It also keeps the task within the limits of {@link FolderNames}.
 */
final class FolderBuffers implements PartSink {
    /** It decides where runs end, and so a part's digest. It must not follow the machine's memory. */
    private static final int HELD_BYTES = 4 << 20;

    /** A part's index lists every run, in some 6 bytes. */
    private static final int MAX_RUNS = 1 << 20;

    private final PartSink sink;
    private final Set<String> folders = new HashSet<>(Set.of(TOP));
    private final SortedMap<String, BytesBuilder> held = new TreeMap<>();
    private int heldBytes;
    private int nameBytes;
    private int runs;

    FolderBuffers(PartSink sink) {
        this.sink = sink;
    }

    /** Throws an {@link IllegalArgumentException} if the task may not turn to this folder. */
    void admit(String folder) {
        if (folders.add(folder)) {
            if (!FolderNames.isValid(folder)) {
                throw new IllegalArgumentException(
                        "'" + folder + "' cannot be a folder's name: use " + FolderNames.RULE);
            }
            nameBytes += folder.getBytes(UTF_8).length;
        }
        if (folders.size() - 1 > FolderNames.MAX_PER_TASK || nameBytes > FolderNames.MAX_BYTES_PER_TASK) {
            throw new IllegalArgumentException("a task may write to " + FolderNames.MAX_PER_TASK
                    + " folders, whose names have " + FolderNames.MAX_BYTES_PER_TASK
                    + " bytes together: use fewer folders, or more partitions");
        }
        if (runs > MAX_RUNS) {
            throw new IllegalArgumentException("the task changes between too many folders for the size of its part:"
                    + " start each key with its folder, or use more partitions");
        }
    }

    @Override
    public void write(String folder, byte[] bytes, int offset, int length) throws IOException {
        held.computeIfAbsent(folder, unused -> new BytesBuilder()).append(bytes, offset, length);
        heldBytes += length;
        if (heldBytes >= HELD_BYTES) {
            flush();
        }
    }

    void flush() throws IOException {
        for (Map.Entry<String, BytesBuilder> run : held.entrySet()) {
            Bytes bytes = run.getValue();
            sink.write(run.getKey(), bytes.array(), bytes.offset(), bytes.length());
        }
        runs += held.size();
        held.clear();
        heldBytes = 0;
    }
}
