package io.quorate.check.judge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.GZIPInputStream;

/** Records of real runs. */
final class RealRun {
    private RealRun() {}

    /** Of {@code lab check --seed 1 --duration 40s}, before the check had errands. */
    static List<String> lines() {
        return read("/record.jsonl.gz");
    }

    /** Of {@code lab check --seed 501 --duration 60s}. */
    static List<String> withErrands() {
        return read("/errands.jsonl.gz");
    }

    /** Of {@code lab check --seed 801 --duration 3m --lies}. */
    static List<String> withNewKeys() {
        return read("/new-keys.jsonl.gz");
    }

    /** Three lines of {@code lab check --attach --seed 802}. */
    static List<String> oneHadoopJob() {
        return read("/counters.jsonl.gz");
    }

    /** From {@code lab check --seed 1}: a job in six stripes, which lost a site between two of them. */
    static List<String> oneStripedJob() {
        return read("/stripes.jsonl.gz");
    }

    /** From {@code lab check --seed 1}: a dataset derived from a prepared night, and the job in six stripes on it. */
    static List<String> oneCorrection() {
        return read("/correction.jsonl.gz");
    }

    /** From {@code lab check --seed 61101 --duration 0s --drills --lies}: the drills' own calls. */
    static List<String> drills() {
        return read("/drills.jsonl.gz");
    }

    /** From a run with the seed 61102: the calls of the drill in which banks deliver. */
    static List<String> oneSealedNight() {
        return read("/sealed.jsonl.gz");
    }

    /** Of {@code lab check --seed 1 --clients 1 --upgrade-from}, with a build of level 9, on three cores. */
    static List<String> changesOfTheSites() {
        return read("/changes.jsonl.gz");
    }

    /** From a run with the seed 70112: a settlement in 116 partitions, which its client gave a seed. */
    static List<String> oneSeededJob() {
        return read("/seeded.jsonl.gz");
    }

    private static List<String> read(String resource) {
        try (InputStream in = new GZIPInputStream(RealRun.class.getResourceAsStream(resource))) {
            return new String(in.readAllBytes(), UTF_8).lines().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
