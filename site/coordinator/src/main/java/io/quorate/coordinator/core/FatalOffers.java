package io.quorate.coordinator.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.quorate.protocol.site.SiteCore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/**
 * Remembers the offers that have halted this site. A bug in the middle of a change must halt it, but the client repeats
 * its offer to every site that comes back, and would so keep all of them down.
 */
public final class FatalOffers {
    /** Or a script that tries one name after another would do the same. */
    private static final int MAX_PER_CLIENT = 3;

    private final Path file;
    private final List<String> lines;

    public FatalOffers(Path file) throws IOException {
        this.file = file;
        lines = Files.exists(file) ? Files.readAllLines(file, ISO_8859_1) : List.of();
    }

    SiteCore.Answer guard(String client, String name, Supplier<SiteCore.Answer> offer) {
        String line = client + " " + name;
        if (lines.contains(line)
                || lines.stream().filter(each -> each.startsWith(client + " ")).count() >= MAX_PER_CLIENT) {
            // No refusal, since another site may have taken the offer.
            return new SiteCore.NotYet("such a request of client " + client + " met a bug that halted this site; to try"
                    + " again, its operator deletes state/" + file.getFileName() + " and restarts it");
        }
        try {
            return offer.get();
        } catch (UncheckedIOException unreadableJournal) {
            throw unreadableJournal;
        } catch (RuntimeException | Error bug) {
            try {
                Files.writeString(file, line + "\n", CREATE, APPEND);
            } catch (IOException unwritten) {
                bug.addSuppressed(unwritten);
            }
            throw bug;
        }
    }
}
