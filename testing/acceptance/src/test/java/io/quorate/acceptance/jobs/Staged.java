package io.quorate.acceptance.jobs;

import io.quorate.api.Bytes;
import io.quorate.api.Codecs;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.Values;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Counts lines by their first letter, in two rounds, and lets a test stop it at a chosen moment. A task of round
 * "round" (0 for the maps) that meets the line or key "key" creates the file "gate" + ".reached", and then waits
 * until "gate" exists.
 */
public final class Staged implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        Gate gate = new Gate(
                parameters.require("gate"),
                Integer.parseInt(parameters.require("round")),
                Bytes.of(parameters.require("key")));
        return Plan.map(() -> (line, context) -> {
                    gate.pass(0, line);
                    context.emit(line, line);
                })
                .reduce(Round.of(() -> (line, copies, context) -> {
                    gate.pass(1, line);
                    while (copies.next()) {
                        context.emit(new Bytes().viewPart(line, 0, 1), copies.value());
                    }
                }))
                .reduce(Round.of(() -> (letter, lines, context) -> {
                            gate.pass(2, letter);
                            count(letter, lines, context);
                        })
                        .inPartitions(1));
    }

    private static void count(Bytes letter, Values lines, Context context) {
        long count = 0;
        while (lines.next()) {
            count++;
        }
        context.emit(letter, Codecs.DECIMAL.encode(count));
    }

    private record Gate(String path, int round, Bytes key) {
        void pass(int inRound, Bytes met) throws IOException, InterruptedException {
            if (inRound == round && met.equals(key)) {
                Files.writeString(Path.of(path + ".reached"), "");
                while (!Files.exists(Path.of(path))) {
                    Thread.sleep(20);
                }
            }
        }
    }
}
