package io.quorate.engine.shuffle;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The running check of one block's framing. */
final class FrameChain {
    static final int HEADER_BYTES = 3 * Integer.BYTES;
    static final int END_BYTES = Integer.BYTES;

    private final CRC32C crc = new CRC32C();
    private final ByteBuffer word = ByteBuffer.allocate(Long.BYTES);

    FrameChain(BlockName name) {
        add(name.job(), name.index());
        crc.update(word.putLong(0, name.bundle()).array());
    }

    int add(int task, int length) {
        crc.update(word.putInt(0, task).putInt(Integer.BYTES, length).array());
        return (int) crc.getValue();
    }

    int end() {
        return add(-1, -1);
    }
}
