package io.quorate.bench.data;

import io.quorate.generator.Night;
import io.quorate.generator.NightKind;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Input on disk, the built-in job to run on it, and the answer, which is known without running the job.
 *
 * @param name a kind of night for the settlement job, or the name of another job
 */
public record Workload(String name, String job, Path folder, long sizeBytes, Lines answer) {
    public static final String WORD_COUNT = "wordcount";
    public static final String SORT = "sort";
    public static final String SETTLEMENT = "settlement";

    public static Workload generate(String name, long sizeBytes, long seed, Path folder) throws IOException {
        return switch (name) {
            case WORD_COUNT -> of(name, name, folder, Lines.of(new Prose(seed).writeTo(folder, sizeBytes)));
            case SORT -> {
                Night.of(NightKind.ORDINARY, sizeBytes, seed).writeTo(folder);
                yield of(name, name, folder, Lines.under(folder));
            }
            default -> {
                byte[] answer = Night.of(NightKind.parse(name), sizeBytes, seed).writeTo(folder);
                yield of(name, SETTLEMENT, folder, Lines.of(answer));
            }
        };
    }

    private static Workload of(String name, String job, Path folder, Lines answer) throws IOException {
        long sizeBytes = 0;
        for (Path file : Lines.filesIn(folder)) {
            // Otherwise the first contender's syncs would queue behind the input's.
            try (FileChannel channel = FileChannel.open(file)) {
                channel.force(false);
            }
            sizeBytes += Files.size(file);
        }
        return new Workload(name, job, folder, sizeBytes, answer);
    }

    /** Peers are excused from ordering the settlement report, which would cost them another stage. */
    public void check(Path output, String contender, boolean isPeer) throws IOException {
        Lines lines = Lines.under(output);
        if (!lines.sameAs(answer)) {
            throw new WrongAnswer(contender + " gave a wrong answer for " + name, output);
        }
        boolean mustBeSorted = job.equals(SORT) || (job.equals(SETTLEMENT) && !isPeer);
        if (mustBeSorted && !lines.sorted()) {
            throw new WrongAnswer(contender + " did not sort " + name, output);
        }
    }

    public double gigabytes() {
        return sizeBytes / 1e9;
    }
}
