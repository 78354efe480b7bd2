package io.quorate.protocol.model;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Parameter;
import io.quorate.protocol.wire.Specification;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What a site can tell, from two specifications alone, of whether a client would take one job for a repeat of the other. */
public final class Repeats {
    /** A digest of all that the user has asked of a job which Quorate itself works out. */
    public static final String INTENT = "quorate.intent";

    /** The names of the parameters that are no part of a job's identity, with a line break between them. */
    public static final String INCIDENTAL = "quorate.incidental";

    /** Each build has another jar for these, and a client binds none of them from a jar that is not its own. */
    public static final Set<String> BUILT_IN_CLASSES = Set.of(
            "io.quorate.jobs.Settlement",
            "io.quorate.jobs.Statements",
            "io.quorate.jobs.Sort",
            "io.quorate.jobs.WordCount",
            "io.quorate.hadoop.streaming.StreamingJob",
            "io.quorate.hadoop.task.HadoopJob",
            "io.quorate.sql.job.QueryJob");

    private Repeats() {}

    /** Equal for a job and its very repeat. That may leave the layout open, and is then planned for the sites that are up. */
    public static ByteString identityOf(Specification job) {
        return Digests.of(Layouts.withSeed(job, Optional.empty()).toBuilder()
                .clearSplitBytes()
                .clearSplitsPerMap()
                .clearMapBytes()
                .clearMaps()
                .clearPartitions()
                .clearStripes()
                .clearStripeStarts()
                .clearFolderSalt()
                .build());
    }

    /**
     * Whether the two differ only in what the repeat's client leaves out of a job's identity.
     *
     * @param isOfOneClient only then may a built-in job be another build's, since another client could bind an imitation
     */
    public static boolean isRepeat(Specification first, Specification repeat, boolean isOfOneClient) {
        boolean isAnyBuild = isOfOneClient && BUILT_IN_CLASSES.contains(repeat.getClassName());
        Optional<String> intent = valueOf(INTENT, repeat);
        boolean isAskedAlike = isAnyBuild && intent.isPresent() && intent.equals(valueOf(INTENT, first));
        List<String> incidental =
                valueOf(INCIDENTAL, repeat).map(Splitter.on('\n')::splitToList).orElse(List.of());
        return identityOf(essenceOf(first, incidental, isAnyBuild, isAskedAlike))
                .equals(identityOf(essenceOf(repeat, incidental, isAnyBuild, isAskedAlike)));
    }

    private static Specification essenceOf(
            Specification job, List<String> incidental, boolean isAnyBuild, boolean isAskedAlike) {
        Specification.Builder essence = job.toBuilder().clearParameters();
        if (isAnyBuild) {
            essence.clearCodeDigest();
        }
        if (isAskedAlike) {
            return essence.clearFiles().build();
        }
        job.getParametersList().stream()
                .filter(each -> !each.getName().equals(INCIDENTAL) && !incidental.contains(each.getName()))
                .forEach(essence::addParameters);
        return essence.build();
    }

    private static Optional<String> valueOf(String name, Specification job) {
        return job.getParametersList().stream()
                .filter(each -> each.getName().equals(name))
                .map(Parameter::getValue)
                .findFirst();
    }
}
