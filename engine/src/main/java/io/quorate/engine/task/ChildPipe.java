package io.quorate.engine.task;

import io.quorate.kernel.Piece;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Serializable;

/**
 * Pieces and small objects between a machine and its child JVM. Any thread may send; one receives.
 *
 * <pre>
 * | PIECE (4) | task (4) | partition (4) | slice (4) | length (4) | bytes |
 * | OBJECT (4) | length (4) | a serialised object |
 * </pre>
 */
final class ChildPipe {
    // Unlike any text, should something else write into the pipe.
    private static final int PIECE = 0xF0_00_00_01;
    private static final int OBJECT = 0xF0_00_00_02;
    private static final int BUFFER_BYTES = 64 * 1024;

    enum Signal {
        READY,
        END_OF_INPUT,
        PROGRESS
    }

    /** The other end is gone, or makes no sense. */
    static final class BrokenException extends IOException {
        private static final long serialVersionUID = 1;

        BrokenException(Exception cause) {
            super("the pipe to or from a child JVM broke: " + cause, cause);
        }
    }

    private final DataInputStream in;
    private final DataOutputStream out;

    ChildPipe(InputStream in, OutputStream out) {
        this.in = new DataInputStream(new BufferedInputStream(in, BUFFER_BYTES));
        this.out = new DataOutputStream(new BufferedOutputStream(out, BUFFER_BYTES));
    }

    synchronized void send(Piece piece) throws BrokenException {
        try {
            out.writeInt(PIECE);
            out.writeInt(piece.task());
            out.writeInt(piece.partition());
            out.writeInt(piece.slice());
            out.writeInt(piece.length());
            out.write(piece.bytes(), piece.offset(), piece.length());
        } catch (IOException e) {
            throw new BrokenException(e);
        }
    }

    synchronized void send(Serializable message) throws BrokenException {
        try {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try (ObjectOutputStream objects = new ObjectOutputStream(bytes)) {
                objects.writeObject(message);
            }
            out.writeInt(OBJECT);
            out.writeInt(bytes.size());
            bytes.writeTo(out);
            out.flush();
        } catch (IOException e) {
            throw new BrokenException(e);
        }
    }

    Object receive() throws BrokenException {
        try {
            int kind = in.readInt();
            if (kind == PIECE) {
                int task = in.readInt();
                int partition = in.readInt();
                int slice = in.readInt();
                byte[] bytes = readBytes();
                return new Piece(task, partition, slice, bytes, 0, bytes.length);
            }
            if (kind != OBJECT) {
                throw new IOException("a message starts with " + Integer.toHexString(kind));
            }
            return new ObjectInputStream(new ByteArrayInputStream(readBytes())).readObject();
        } catch (IOException | ClassNotFoundException e) {
            throw new BrokenException(e);
        }
    }

    private byte[] readBytes() throws IOException {
        byte[] bytes = new byte[in.readInt()];
        in.readFully(bytes);
        return bytes;
    }
}
