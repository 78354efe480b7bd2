package io.quorate.acceptance.jobs;

import io.quorate.api.Format;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Writes the distinct lines, watched through the folder that the parameter "folder" names. Every line that site
 * a maps leaves a file "mapped-a-..." there, and its reducers wait for the file "open-a".
 */
public final class Watched implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        Path folder = Path.of(parameters.require("folder"));
        return Plan.map(() -> (line, context) -> {
                    Files.createTempFile(folder, "mapped-" + site() + "-", "");
                    context.emit(line, line);
                })
                .reduce(Round.of(() -> (key, values, context) -> {
                    while (!Files.exists(folder.resolve("open-" + site()))) {
                        Thread.sleep(50);
                    }
                    context.emit(key, key);
                }))
                .writtenAs(Format.KEY_LINES);
    }

    private static String site() {
        return System.getenv("QUORATE_MACHINE").substring(0, 1);
    }
}
