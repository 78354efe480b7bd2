package io.quorate.faults.coordinator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.quorate.faults.control.FaultFolder;
import io.quorate.protocol.site.Event;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Records what peers send, after TLS, so that it can be searched for what must never cross. */
final class Tap {
    private final Path file;
    private final boolean on;

    Tap(Path file) {
        this.file = file;
        this.on = Files.exists(file);
    }

    // Big-endian: | epoch millis (8) | name's length (2) | sender's name | length (4) | PeerMessage |
    void record(Event.FromPeer event) {
        if (on) {
            byte[] sender = event.from().getBytes(US_ASCII);
            byte[] message = event.message().toByteArray();
            ByteBuffer frame = ByteBuffer.allocate(
                            Long.BYTES + Short.BYTES + sender.length + Integer.BYTES + message.length)
                    .putLong(System.currentTimeMillis())
                    .putShort((short) sender.length)
                    .put(sender)
                    .putInt(message.length)
                    .put(message);
            FaultFolder.append(file, frame.array());
        }
    }
}
