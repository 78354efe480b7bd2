package io.quorate.generator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * A night's input for the settlement job, and its right answer. Both are pure functions of the arguments of {@link
 * #of}, and memory does not grow with the size beyond the list of files. Immutable and thread-safe.
 */
public final class Night {
    /** Banks that need several files then get files of 64 to 128 MiB. */
    public static final long DEFAULT_FILE_BYTES = 128L << 20;

    // Lines average 150 bytes, and the second slots of irregular payments are often empty.
    private static final double BYTES_PER_SLOT = 144.3;
    private static final double SLOTS_PER_PAYMENT = 2 * (1 + 1.0 / NettingSet.IRREGULAR_ONE_IN);

    private final NightKind kind;
    private final long seed;
    private final List<NettingSet> sets;
    private final List<Ledger> ledgers = new ArrayList<>();
    private final List<NightFile> files = new ArrayList<>();

    /** A night of about {@code sizeBytes}: within a few percent, from a few megabytes up. */
    public static Night of(NightKind kind, long sizeBytes, long seed) {
        return of(kind, sizeBytes, seed, DEFAULT_FILE_BYTES);
    }

    /** The same, with each bank's reports cut into equal files of at most about {@code fileBytes}. */
    public static Night of(NightKind kind, long sizeBytes, long seed, long fileBytes) {
        if (sizeBytes <= 0 || fileBytes <= 0) {
            throw new IllegalArgumentException(
                    "a night and its files need a size above 0, not " + sizeBytes + " and " + fileBytes + " bytes");
        }
        return new Night(kind, sizeBytes, seed, fileBytes);
    }

    private Night(NightKind kind, long sizeBytes, long seed, long fileBytes) {
        this.kind = kind;
        this.seed = Mixing.mix(seed);
        double bytesPerSlot = BYTES_PER_SLOT * growth(kind);
        this.sets =
                Market.share(kind, Math.max(1, Math.round(sizeBytes / bytesPerSlot / SLOTS_PER_PAYMENT)), this.seed);
        long slotsPerFile = Math.max(1, (long) (fileBytes / bytesPerSlot));
        long slotsOfEarlierBanks = 0;
        for (int bank = 0; bank < Market.BANKS; bank++) {
            Ledger ledger = new Ledger(bank, sets, this.seed);
            ledgers.add(ledger);
            long count = (ledger.slots() + slotsPerFile - 1) / slotsPerFile;
            long first = 0;
            for (int sequence = 0; sequence < count; sequence++) {
                long end = first + (ledger.slots() - first) / (count - sequence);
                files.add(new NightFile(this, bank, sequence, first, end, slotsOfEarlierBanks));
                first = end;
            }
            slotsOfEarlierBanks += ledger.slots();
        }
    }

    /** The codes of the banks of every night. */
    public static List<String> banks() {
        return IntStream.range(0, Market.BANKS).mapToObj(Market::bankCode).toList();
    }

    public NightKind kind() {
        return kind;
    }

    /** The files, in the order of their names. */
    public List<NightFile> files() {
        return List.copyOf(files);
    }

    /** Writes every file into {@code folder}, which is made if need be, on all cores. Returns the {@link #answer}. */
    public byte[] writeTo(Path folder) throws IOException {
        Files.createDirectories(folder);
        AtomicInteger next = new AtomicInteger();
        try {
            // Files are taken one by one: their sizes are too uneven to be dealt out beforehand.
            IntStream.range(0, files.size())
                    .parallel()
                    .forEach(unused -> write(files.get(next.getAndIncrement()), folder));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        return answer();
    }

    /** The settlement job's result: its lines, sorted, each ended by LF. No line of the input is made or read. */
    public byte[] answer() {
        String answer = sets.parallelStream()
                .map(set -> Totals.of(seed, set).line(set) + "\n")
                .sorted()
                .collect(joining());
        if (kind == NightKind.DIRTY) {
            long slots = ledgers.stream().mapToLong(Ledger::slots).sum();
            answer += "REJECTED," + (1 + (slots - 1) / NightFile.SLOTS_PER_REJECTED_LINE) + "\n";
        }
        return answer.getBytes(US_ASCII);
    }

    Ledger ledger(int bank) {
        return ledgers.get(bank);
    }

    Payment payment(NettingSet set, long number) {
        return Payment.of(seed, set, number);
    }

    Payment firstPayment() {
        return payment(sets.get(0), 0);
    }

    /** How much a kind's extra lines add to the bytes of the payments. */
    private static double growth(NightKind kind) {
        return switch (kind) {
            case ORDINARY, QUARTER_END -> 1;
            case STORM -> 1 + 1.0 / NightFile.OTHER_BYTES_PER_STORM_BYTE;
            case DIRTY -> 1.04;
        };
    }

    private static void write(NightFile file, Path folder) {
        try (OutputStream out = Files.newOutputStream(folder.resolve(file.name()))) {
            file.writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
