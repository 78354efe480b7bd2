package io.quorate.acceptance.jobs;

import io.quorate.api.Bytes;
import io.quorate.api.Format;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;

/** Writes each line into the folder that its first word names. It reads a system property, and so runs in child JVMs. */
public final class ByFirstWord implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        String separator = System.getProperty("by.first.word.separator", " ");
        return Plan.map(() -> (line, context) -> context.emit(line, new Bytes()))
                .reduce(Round.of(() -> (line, values, context) ->
                        context.emitTo(line.toString().split(separator, 2)[0], line, new Bytes())))
                .writtenAs(Format.KEY_LINES)
                .inFolders();
    }
}
