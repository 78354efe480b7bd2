package io.quorate.exchange;

import com.google.protobuf.ByteString;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;

/** A committed output. Only the {@link Store} changes it, under its lock. Readers take no lock. */
final class Output {
    final OutputId id;

    /** The number that its frames carry. */
    final int task;

    final long bytes;
    /** A {@link SegmentCounts.Note}. */
    final ByteString segments;

    /** The one in which it is offered, or zero. */
    volatile long feed;

    /** How much of it early copies have taken. */
    final AtomicLong copiedBytes = new AtomicLong();

    volatile Kind kind;

    /** Its pages are released only after this has become null. So a reader that still finds it here has read right. */
    volatile Body.InMemory memory;

    /** It is set before the memory is given up. */
    volatile Body.OnDisk disk;

    /** Null unless it is to be kept. */
    volatile ByteString label;

    /** Null unless a catalogue on the disk has it. The {@link Keeper} sets it. */
    volatile ByteString keptLabel;

    /** Whether a file with it is being written. */
    boolean moving;

    Output(OutputId id, int task, long bytes, ByteString segments, Kind kind) {
        this.segments = segments;
        this.id = id;
        this.task = task;
        this.bytes = bytes;
        this.kind = kind;
    }

    /** Whether few reduces, if any, will ask for it. */
    boolean isCopied() {
        return bytes > 0 && copiedBytes.get() >= bytes - bytes / 8;
    }

    /** Null once it is deleted. */
    Body body() {
        Body inMemory = memory;
        return inMemory == null ? disk : inMemory;
    }

    /** Whether what has just been read from the body is this output's. */
    boolean stillHas(Body body) {
        VarHandle.acquireFence();
        return body instanceof Body.InMemory ? memory == body : disk == body;
    }
}
