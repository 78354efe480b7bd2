package io.quorate.sql.job;

import io.quorate.api.Bytes;
import java.nio.ByteBuffer;

/**
 * The key of a piece of a Parquet file on its way between two fragments. It is five big-endian ints, so that a file's
 * pieces arrive together and in order.
 *
 * @param task the writer's task
 * @param target the partition that it goes to, modulo their number
 */
record ChunkKey(int reader, int writer, int task, int target, int chunk) {
    ChunkKey to(int newTarget) {
        return new ChunkKey(reader, writer, task, newTarget, chunk);
    }

    Bytes encode() {
        return Bytes.of(ByteBuffer.allocate(5 * Integer.BYTES)
                .putInt(reader)
                .putInt(writer)
                .putInt(task)
                .putInt(target)
                .putInt(chunk)
                .array());
    }

    static ChunkKey decode(Bytes key) {
        ByteBuffer fields = ByteBuffer.wrap(key.array(), key.offset(), key.length());
        return new ChunkKey(fields.getInt(), fields.getInt(), fields.getInt(), fields.getInt(), fields.getInt());
    }
}
