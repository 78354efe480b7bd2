package io.quorate.lab.links;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/** One direction of one connection: a thread that sends into the wire, and one that delivers from it. */
final class Lane {
    // Stands for TCP's window. 200 Mbit/s for 40 ms is 1 MB; a client's link gets 200 MB/s from it.
    private static final int WINDOW_BYTES = 8 * 1024 * 1024;

    // Charged for each piece on top of its bytes, so that a window of tiny pieces is bounded too.
    private static final int PIECE_OVERHEAD_BYTES = 64;

    private final Wire wire;
    private final Gate gate;
    private final BlockingQueue<Piece> inFlight = new LinkedBlockingQueue<>();
    private final Semaphore window = new Semaphore(WINDOW_BYTES);
    private volatile boolean senderHasEnded;

    /** An empty piece is the end of the stream, which is delayed and cut like any other. */
    private static final class Piece {
        final byte[] bytes;
        final long arrivalNanos;

        Piece(byte[] bytes, long arrivalNanos) {
            this.bytes = bytes;
            this.arrivalNanos = arrivalNanos;
        }
    }

    Lane(Wire wire, Gate gate) {
        this.wire = wire;
        this.gate = gate;
    }

    Gate gate() {
        return gate;
    }

    long delayNanos() {
        return wire.delayNanos();
    }

    boolean senderHasEnded() {
        return senderHasEnded;
    }

    /** Returns when the source has ended, cleanly or not. No byte enters the wire before the given time. */
    void sendFrom(Socket source, long notBeforeNanos) throws InterruptedException {
        sleepUntil(notBeforeNanos);
        try {
            InputStream in = source.getInputStream();
            byte[] buffer = new byte[wire.pieceBytes()];
            for (int length = in.read(buffer); length > 0; length = in.read(buffer)) {
                window.acquire(length + PIECE_OVERHEAD_BYTES);
                Wire.Passage passage = wire.enter(length, System.nanoTime());
                inFlight.add(new Piece(Arrays.copyOf(buffer, length), passage.arrivalNanos()));
                sleepUntil(passage.resumeNanos());
            }
        } catch (IOException reset) {
            // The other end learns of it as of a close, behind the bytes that are in flight.
        }
        end();
    }

    void end() {
        senderHasEnded = true;
        inFlight.add(new Piece(new byte[0], wire.enter(0, System.nanoTime()).arrivalNanos()));
    }

    /** Returns when the end of the stream has been delivered. */
    void deliverTo(Socket sink) throws IOException, InterruptedException {
        while (true) {
            Piece piece = inFlight.take();
            sleepUntil(piece.arrivalNanos);
            gate.awaitOpen();
            if (piece.bytes.length == 0) {
                sink.shutdownOutput();
                return;
            }
            sink.getOutputStream().write(piece.bytes);
            window.release(piece.bytes.length + PIECE_OVERHEAD_BYTES);
        }
    }

    static void sleepUntil(long deadlineNanos) throws InterruptedException {
        for (long left = deadlineNanos - System.nanoTime(); left > 0; left = deadlineNanos - System.nanoTime()) {
            LockSupport.parkNanos(left);
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
    }
}
