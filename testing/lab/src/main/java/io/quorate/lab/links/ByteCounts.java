package io.quorate.lab.links;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/**
 * The bytes that entered each direction. They live in a mapped file, so they outlast any death of
 * the relay, and other processes read them without asking it.
 */
public final class ByteCounts {
    private static final VarHandle LONGS = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final List<Direction> directions;
    private final ByteBuffer counts;

    public ByteCounts(Path file, List<String> sites) throws IOException {
        directions = Direction.allAmong(sites);
        try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
            counts = channel.map(FileChannel.MapMode.READ_WRITE, 0, (long) directions.size() * Long.BYTES);
        }
    }

    public long of(Direction direction) {
        return (long) LONGS.getVolatile(counts, offsetOf(direction));
    }

    void add(Direction direction, long bytes) {
        LONGS.getAndAdd(counts, offsetOf(direction), bytes);
    }

    private int offsetOf(Direction direction) {
        return directions.indexOf(direction) * Long.BYTES;
    }
}
