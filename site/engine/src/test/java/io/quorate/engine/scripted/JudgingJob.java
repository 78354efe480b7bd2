package io.quorate.engine.scripted;

import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;

/** Only its maps are run. They reject each line that starts with an exclamation mark. */
public final class JudgingJob implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        Round nothing = Round.of(() -> (key, values, context) -> {});
        return Plan.map(() -> (line, context) -> {
                    if (line.byteAt(0) == '!') {
                        context.rejectLine(line, "it shouts");
                    }
                })
                .reduce(nothing.judgingFiles())
                .reduce(nothing.inPartitions(1));
    }
}
