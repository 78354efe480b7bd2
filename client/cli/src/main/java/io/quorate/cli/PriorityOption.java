package io.quorate.cli;

import io.quorate.client.JobState;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.SubmitJob;
import java.util.Arrays;
import java.util.function.Supplier;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** For the commands that have the sites compute. */
final class PriorityOption {
    @Option(
            names = "--priority",
            paramLabel = "LEVEL",
            converter = Level.class,
            description =
                    "low, normal or high. Lower work pauses meanwhile. high takes the role operate. Default: normal.")
    Priority level = Priority.NORMAL;

    /** Whether waiting for this job would hold the command back to a lower priority than its own. */
    boolean isHeldBackBy(SubmitJob job, Supplier<JobState> state) {
        return level.isAbove(Priority.of(job.getPriority())) && !state.get().hasEnded();
    }

    static final class Level implements ITypeConverter<Priority> {
        @Override
        public Priority convert(String text) {
            return Arrays.stream(Priority.values())
                    .filter(each -> each.toString().equals(text))
                    .findFirst()
                    .orElseThrow(() -> new TypeConversionException(Priority.RULE + ", not '" + text + "'"));
        }
    }
}
