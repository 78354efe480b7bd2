package io.quorate.client;

import static io.quorate.client.QuorateException.Kind.NO_ANSWER;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each file here is a terabyte of holes, which would take many minutes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HashingTimeoutTest extends WithFakeSites {
    private static final Duration SHORT = Duration.ofMillis(200);

    @Test
    void theTimeoutEndsTheHashingOfADatasetOrAShippedFile() throws IOException {
        Path huge = makeHuge(input.resolve("huge"));
        Client client = federation.client();

        assertFails(NO_ANSWER, "still being hashed", () -> client.put("large", input, SHORT));
        assertFails(
                NO_ANSWER,
                "still being hashed",
                () -> client.submit(request("large").file("huge", huge), SHORT));
        // This one asks the sites first, which may be what takes the time.
        assertFails(NO_ANSWER, "", () -> client.derive("larger", "night", Optional.of(input), List.of(), SHORT));
    }

    @Test
    void andOfAPartThatIsThereAlready() throws IOException {
        Path part = makeHuge(folder.resolve("part-r-00000"));
        PlacedFiles placed = new PlacedFiles(() -> {}, Optional.of(Patience.after(SHORT)));
        Content expected = new Content(Content.of(code.jar(), Optional.empty()).sha256(), Files.size(part));

        assertFails(NO_ANSWER, "still being hashed", () -> placed.holds(part, expected));
    }

    private static Path makeHuge(Path file) throws IOException {
        try (RandomAccessFile holes = new RandomAccessFile(file.toFile(), "rw")) {
            holes.setLength(1L << 40);
        }
        return file;
    }
}
