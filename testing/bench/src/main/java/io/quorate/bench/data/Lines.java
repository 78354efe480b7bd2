package io.quorate.bench.data;

import com.google.common.hash.Hashing;
import io.quorate.api.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A summary of a run of lines, by which answers are compared however a contender cuts them into files. It guards
 * against mistakes, not against an attacker.
 *
 * @param sum of the lines' hashes, so it does not depend on their order
 */
public record Lines(long count, long sum, boolean sorted, Bytes first, Bytes last) {
    private static final Lines NONE = new Lines(0, 0, true, new Bytes(), new Bytes());

    /** Of the folder's files in order of name, less the markers and checksums that runtimes put among them. */
    public static Lines under(Path folder) throws IOException {
        return filesIn(folder).parallelStream().map(Lines::of).reduce(NONE, Lines::followedBy);
    }

    public static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> !file.getFileName().toString().matches("[._].*"))
                    .sorted()
                    .toList();
        }
    }

    public static Lines of(byte[] text) {
        Bytes all = Bytes.of(text);
        Bytes previous = new Bytes();
        Bytes line = new Bytes();
        long count = 0;
        long sum = 0;
        boolean sorted = true;
        for (int start = 0; start < text.length; start += line.length() + 1) {
            line.viewPart(all, start, all.find((byte) '\n', start));
            count++;
            sum += Hashing.farmHashFingerprint64()
                    .hashBytes(text, start, line.length())
                    .asLong();
            sorted &= previous.compareTo(line) <= 0;
            previous.viewPart(line, 0, line.length());
        }
        Bytes first = new Bytes().viewPart(all, 0, all.find((byte) '\n', 0));
        return new Lines(count, sum, sorted, first.copy(), line.copy());
    }

    private static Lines of(Path file) {
        try {
            return of(Files.readAllBytes(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public boolean sameAs(Lines other) {
        return count == other.count && sum == other.sum;
    }

    private Lines followedBy(Lines next) {
        if (count == 0 || next.count == 0) {
            return count == 0 ? next : this;
        }
        boolean inOrder = sorted && next.sorted && last.compareTo(next.first) <= 0;
        return new Lines(count + next.count, sum + next.sum, inOrder, first, next.last);
    }
}
