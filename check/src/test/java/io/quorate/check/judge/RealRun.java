package io.quorate.check.judge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.GZIPInputStream;

/** The record of {@code lab check --seed 1 --duration 40s}, in which every promise held. */
final class RealRun {
    private RealRun() {}

    static List<String> lines() {
        try (InputStream in = new GZIPInputStream(RealRun.class.getResourceAsStream("/record.jsonl.gz"))) {
            return new String(in.readAllBytes(), UTF_8).lines().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
