package io.quorate.check.drive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.quorate.check.data.MarkedJob;
import io.quorate.check.record.Event.Tap;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Looks for the marker in a tap, whose format is in docs/internals/lab.md. */
final class TapSearch {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int MOST_SIGHTINGS = 20;

    private TapSearch() {}

    /** The search ignores the framing, so that a record torn by a kill hides nothing that follows it. */
    static Tap search(String site, Path tap) throws IOException {
        String marker = MarkedJob.marker();
        List<String> sightings = new ArrayList<>();
        long bytes = 0;
        try (InputStream in = Files.newInputStream(tap)) {
            String carried = "";
            for (byte[] block = in.readNBytes(BLOCK_BYTES); block.length > 0; block = in.readNBytes(BLOCK_BYTES)) {
                String text = carried + new String(block, ISO_8859_1);
                int found = text.indexOf(marker);
                if (found >= 0 && sightings.size() < MOST_SIGHTINGS) {
                    sightings.add("byte " + (bytes - carried.length() + found));
                }
                bytes += block.length;
                carried = text.substring(Math.max(0, text.length() - marker.length() + 1));
            }
        }
        return new Tap(site, countMessages(tap), bytes, sightings);
    }

    private static long countMessages(Path tap) throws IOException {
        long messages = 0;
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(tap)))) {
            while (true) {
                in.readLong();
                in.skipNBytes(in.readUnsignedShort());
                in.skipNBytes(Integer.toUnsignedLong(in.readInt()));
                messages++;
            }
        } catch (EOFException end) {
            return messages;
        }
    }
}
