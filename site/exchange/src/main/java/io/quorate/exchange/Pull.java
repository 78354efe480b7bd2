package io.quorate.exchange;

import io.quorate.kernel.Frame;
import java.io.IOException;
import java.io.Serializable;
import java.time.Duration;
import java.util.List;

/**
 * Reads a range of partitions from many outputs, a little ahead of its caller. It never fails on time: a slow, silent or
 * unreachable holder is waited for, and a broken connection is resumed where it broke. Whoever knows that a holder will not
 * come back closes the pull. One thread calls {@link #next}; any may call the others. Interrupts are ignored and left set.
 */
public interface Pull extends AutoCloseable {
    /**
     * Outputs that their holders could not give. Others may be lost too.
     *
     * @param gone the holder does not have them
     * @param damaged the holder could not read them, or they failed a check
     * @param disowning the holders that do not know the share that was asked for, such as a new one at an old address
     */
    record Losses(List<OutputId> gone, List<OutputId> damaged, List<Holder> disowning) implements Serializable {}

    /** Ends a pull that cannot be whole. It is thrown, so that no reducer can take a part of its input for all. */
    final class Incomplete extends IOException {
        private static final long serialVersionUID = 1;

        private final Losses losses;

        public Incomplete(Losses losses) {
            super(losses.gone().size() + " outputs are gone, "
                    + losses.damaged().size() + " are damaged, and "
                    + losses.disowning().size() + " holders do not know their share");
            this.losses = losses;
        }

        /** For a fault that lies with no known output. */
        Incomplete(String problem) {
            super(problem);
            this.losses = new Losses(List.of(), List.of(), List.of());
        }

        public Losses losses() {
            return losses;
        }
    }

    /**
     * From where a pull has taken its bytes.
     *
     * @param diskBytes those of the local and the remote ones that their holders read from a disk
     */
    record Taken(long copyBytes, long localBytes, long remoteBytes, long diskBytes) {
        public static final Taken NONE = new Taken(0, 0, 0, 0);

        public Taken plus(Taken other) {
            return new Taken(
                    copyBytes + other.copyBytes,
                    localBytes + other.localBytes,
                    remoteBytes + other.remoteBytes,
                    diskBytes + other.diskBytes);
        }
    }

    /** A holder that has left a request unanswered for so long. */
    record Wait(Holder holder, Duration duration) implements Serializable {}

    /**
     * The partition's next frame, as a {@link io.quorate.kernel.FrameSource} gives it: slice after slice, with
     * {@link Frame#END_OF_SLICE} between two. Its bytes are borrowed until the next call. Partitions are read in ascending
     * order, and what is left of earlier ones is skipped.
     *
     * @return null once every output has given all that it has for the partition, or has shown that it has nothing
     * @throws Incomplete from then on, if an output is lost, or the pull has not given as many segments as were written. The kernel checks the bytes inside a frame
     * @throws java.io.InterruptedIOException if the pull is closed
     */
    Frame next(int partition) throws IOException;

    Taken taken();

    /** The longest first. It is empty unless {@link #next} is blocked. */
    List<Wait> waits();

    /** Withdraws its requests, and makes a blocked {@link #next} throw. */
    @Override
    void close();
}
