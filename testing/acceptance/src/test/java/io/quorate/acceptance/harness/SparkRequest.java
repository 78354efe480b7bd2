package io.quorate.acceptance.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.function.Consumer;

/**
 * One of the six kinds of request that a port of Spark's takes, as it goes over the wire.
 *
 * <pre>| length of all (8) | type (1) | fields |</pre>
 */
public record SparkRequest(ByteString frame) {
    /** The type of the answer that refuses a call. */
    public static final int CALL_FAILURE = 5;

    /** The text has one character for each byte. */
    public record Answer(int type, String text) {}

    public static SparkRequest chunk(long transfer) {
        return of(0, out -> {
            out.writeLong(transfer);
            out.writeInt(0);
        });
    }

    /** On the driver's port, Spark would deserialise the body. */
    public static SparkRequest call(String body) {
        return of(3, out -> {
            out.writeLong(1);
            writeText(out, body);
        });
    }

    /** The call that begins the transfer of a block. */
    public static SparkRequest openBlock(String application, String executor, String block) {
        ByteArrayDataOutput body = ByteStreams.newDataOutput();
        body.writeByte(0);
        writeText(body, application);
        writeText(body, executor);
        body.writeInt(1);
        writeText(body, block);
        return call(new String(body.toByteArray(), ISO_8859_1));
    }

    /** The name is a file's on the driver's port, and a transfer's on a block manager's. */
    public static SparkRequest stream(String name) {
        return of(6, out -> writeText(out, name));
    }

    /** A call that is never answered. */
    public static SparkRequest oneWay(String body) {
        return of(9, out -> writeText(out, body));
    }

    public static SparkRequest upload() {
        return of(10, out -> {
            out.writeLong(1);
            writeText(out, "");
            out.writeLong(0);
        });
    }

    public static SparkRequest mergedBlock(String application) {
        return of(11, out -> {
            out.writeLong(1);
            writeText(out, application);
            out.write(new byte[3 * Integer.BYTES]);
        });
    }

    private static SparkRequest of(int type, Consumer<ByteArrayDataOutput> fields) {
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        out.writeByte(type);
        fields.accept(out);
        byte[] rest = out.toByteArray();
        return new SparkRequest(ByteString.copyFrom(Bytes.concat(Longs.toByteArray(Long.BYTES + rest.length), rest)));
    }

    private static void writeText(ByteArrayDataOutput out, String text) {
        out.writeInt(text.length());
        out.write(text.getBytes(ISO_8859_1));
    }

    public void send(Socket socket) throws IOException {
        frame.writeTo(socket.getOutputStream());
    }

    public Answer ask(Socket socket) throws IOException {
        send(socket);
        DataInputStream in = new DataInputStream(socket.getInputStream());
        int length = Math.toIntExact(in.readLong()) - Long.BYTES;
        return new Answer(in.readByte(), new String(in.readNBytes(length - 1), ISO_8859_1));
    }
}
