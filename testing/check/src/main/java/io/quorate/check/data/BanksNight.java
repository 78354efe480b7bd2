package io.quorate.check.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;

/**
 * A night's files, one for each of three banks. The first bank's ends in a report of the second's, and the last bank never closes.
 *
 * @param sealed the first two banks' files. Its digest is that of their manifest, and its folder has what must count of them
 */
public record BanksNight(Path folder, Dataset sealed) {
    public static final List<String> BANKS = List.of("BANK1000", "BANK1001", "BANK1002");
    public static final String FILE = "day.csv";

    public static BanksNight generate(String name, Path parent, long sizeBytes, Random random) {
        ListMultimap<String, String> byReporter = Multimaps.index(
                Dataset.valid(name + "-all", parent, sizeBytes, random).lines(),
                line -> Splitter.on(',').splitToList(line).get(1));
        String forged = byReporter.get(BANKS.get(1)).get(0);
        Path delivered = parent.resolve(name + "-delivered");
        Path counted = parent.resolve(name);
        try {
            write(delivered, BANKS.get(0), Iterables.concat(byReporter.get(BANKS.get(0)), List.of(forged)));
            write(counted, BANKS.get(0), Iterables.concat(byReporter.get(BANKS.get(0)), List.of("no report")));
            write(delivered, BANKS.get(1), byReporter.get(BANKS.get(1)));
            write(counted, BANKS.get(1), byReporter.get(BANKS.get(1)));
            String manifest = Dataset.of(name, delivered, file -> "quorate-deliveries/" + name)
                    .manifestSha256();
            write(delivered, BANKS.get(2), byReporter.get(BANKS.get(2)));
            return new BanksNight(delivered, new Dataset(name, counted, manifest));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Path fileOf(String bank) {
        return fileIn(folder, bank);
    }

    /** Another file of the bank's, under the name that it has used. */
    public Path rivalOf(String bank) {
        try {
            return write(
                    folder.resolveSibling(sealed.name() + "-rival"),
                    bank,
                    Files.readAllLines(fileOf(bank), ISO_8859_1).subList(0, 1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @CanIgnoreReturnValue
    private static Path write(Path folder, String bank, Iterable<String> lines) throws IOException {
        Files.createDirectories(fileIn(folder, bank).getParent());
        return Files.write(fileIn(folder, bank), lines, ISO_8859_1);
    }

    private static Path fileIn(Path folder, String bank) {
        return folder.resolve("sealed=" + bank).resolve(FILE);
    }
}
